# Acknowledging a batch once its mix covers it

This replaces the postponement and the deferral of [epochs on a schedule](epoch-schedule.md).

## Problem

Every batch of a usual size was acknowledged, and an epoch waited until no site had over 1.15 times its usual share of the mix.
In `MixSimulation`, a daily schedule gave 41 epochs a year at 17 sites. One site's lone batch held every other site's withdrawals without a bound.
A batch could be acknowledged, postponed, deferred or due, and three roles derived that from watermarks.

## Decision

The rule decides the acknowledgement, and the cut takes whatever is acknowledged. A batch is `committed`, `acknowledged` or `published`.

| choice | options, and why |
|---|---|
| the bound | A share of at most 3 times the usual one and half the mix can never cover the larger of two sites. A bound on the odds needs no second limit, equals the bound on the share for small sites, and never lets a site be alone. |
| what is counted | The planner pulled all record tokens and looked them up in the ledger. That is too slow for each acknowledgement. The batch log gives bounds: added and corrected rows need cover, and only added ones are cover. That implies the rule for both views that a linker has. |
| a batch that is acknowledged during an epoch | Holding it until the publication stopped ingest for minutes. Each acknowledgement now names its due epoch, which control enforces. The plan is recorded at the cut, and the next mix starts empty. |
| relinks and refits | They are published while nothing is acknowledged. With acknowledgements during epochs that moment would never come, so they pause during an epoch while such a task exists. |
| first loads | They cover each other at once, which would make the third site's late. So none is covered until all sites have one, or for 7 intervals. That was a postponement before. |
| an epoch that an earlier release has postponed | Cutting it singles out a site without its choice, and demoting its batches breaks their acknowledgement. That one cut waits for cover. |
| a file that repeats rows of a waiting batch | Dropping the dependency would report rows as published that no result has. The file stores them again, flagged as copies. Always doing so would store a resent table daily, so the copies are limited to the file's changes, or 1,000. |
| the mix delay of a new site | Only the policy register can hold a later change, and a site writes that. The description has the choice of the admission, which applies until the register exists. |

## The limit

A year of daily epochs on the shares and patients of 66,000 persons. Precision is that of the top guesses for the cancer, death and diabetes
registries, as a multiple of guessing. Means of 8 seeds at 17 sites, and of 2 at 200, where a figure varies by about a third between seeds.

| limit on the odds | 17 sites: precision (worst) | daily batches in their first epoch; with backlogs | 200 sites: precision |
|---|---|---|---|
| 2, first version | 2.72, 1.91, 2.43 (3.03) | not measured; 95.0%, in 361 epochs | 7.7, 1.6, 2.9 |
| 2.5, first version | 2.85, 2.12, 2.56 (3.24) | not measured; 98.0% | 8.5, 2.5, 4.4 |
| 3, first version | 2.99, 2.34, 2.70 (3.42) | not measured; 98.6% | 11.9, 2.6, 4.6 |
| 4, first version | 3.21, 2.58, 2.83 (3.75) | not measured; 99.1% | 9.4, 4.1, 4.7 |
| 1,000, first version, which lets the backfill in | 13.6, 2.78, 2.99 | all | 92, 3.5, 6.3 |
| **2.5** | 2.69, 2.14, 2.56 (2.85) | 99.23%; 97.9% | 7.6, 2.3, 4.3 |
| 3 | 2.89, 2.31, 2.70 (3.19) | 99.66%; 98.5% | 13.2, 2.6, 4.2 |
| 3.5 | 3.05, 2.47, 2.73 (3.39) | 99.83%; 98.9% | 12.5, 4.0, 4.4 |
| **2.5**, on 20 and 4 seeds that were not used for the choice | 2.72, 2.13, 2.54 (3.00) | 99.19%; 97.8% | 6.7, 2.2, 5.9 |

Only 2.5 meets both 3 times guessing and 99%. No limit meets 99% with the backlogs and 3 times guessing.

| wrong guess | finding |
|---|---|
| Acknowledged rows only grow until the cut | A site can withdraw what it has added, and a mix kept only each record's last row. The covered site was then alone. If the counts allow that, the plan now mixes those records anyway, with undisclosed withdrawals. |
| The usual odds can come from all committed records | In the first version, a waiting backfill of half a site's records raised its limit by half. Counting the larger of its published and its waiting records cut 2.85 to 2.69. Review found that this still leaked: behind a backfill of 40 times its records, a site of 1% got half a mix for its next file. Waiting records now count for nothing, so a late site waits for its mix delay, or for a mix with 40% of all other records. The figures above do not depend on that. |
| A batch that was covered at its acknowledgement is within the limit at the cut | An epoch between the two changes the usual odds. The check for withdrawn cover had assumed it, and no longer does. |
| The same limit gives the same gain at any number of sites | The mean probability of a registry's records is 1.3 to 1.4 times guessing at both sizes. But the top 0.15% of the scores are further out than the top 1.8%. Even a limit of 2 leaves 7.7. |

## Left open

- The precision at 200 sites. Weekly epochs gave 1.4 at 17 sites, and were not run at 200.
- A withdrawal in a file with additions waits with that file, and one beside acknowledged additions needs the linkers. Each way around the latter breaks a guarantee or gains little:

  | option | why not |
  |---|---|
  | an epoch of the withdrawals alone | An acknowledged batch is in the next published epoch |
  | publish the additions unlinked | Their persons would be counted twice |
  | hide the withdrawn rows in the current epoch | Two results of one epoch would have different rows |
  | acknowledge no addition while linkers are down | A daily mix nearly always has one from before the outage, and acknowledgements would then depend on linkers |

- A batch behind 1,000 deferred ones of its site is not examined, even one of withdrawals.

## The first epoch without a schedule

With an interval of 0, the standard load ran as three epochs in a row, and each clustered most earlier records again. The lease holder now asks the sites
that have no batch whether they are receiving a file, and waits while one is. A fixed wait would delay every small network, and a flag in the
nodes' status would show linkers when a site uploads. Encoding then starts only after the last commit. The net gain at full size is not measured.
