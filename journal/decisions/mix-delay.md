# Cover and the mix delay

These rules were replaced by [epochs on a schedule](epoch-schedule.md).

## Problem

Every site's mix delay was 0 unless it set one. A batch that arrived alone was a mix of one site, so a
linker that knew when a registry ingests knew its encodings. On a real cluster under the standard load,
all 6 registry batches were mixed alone. No delay that helps meets the target of 10 s for an
acknowledgement: cover cannot arrive faster than other sites' batches.

## Decision

The description has a delay for every site without its own: 24 hours from `network init`, and 0 from
`cluster init`, where one user holds all keys and the target is measured. Rows go on as soon as they are
covered, so the bound matters only in a quiet network. That first version had a deadline by default; [required cover](#required-cover) replaced it.

A description without the field gets 24 hours, or 0 if all nodes are on loopback. Always 24 hours would
have stalled every stored local cluster; always 0 would have left upgraded networks exposed. An earlier
policy cannot say whether its 0 was chosen, so it follows the network.

## On real processes

17 sites, 100,000 persons, 46 nodes on 8 cores of a heavily loaded machine; one run each. The sites take
turns with a generated batch of 1,000 rows every 10 s. Each epoch is one mix, so receipts give the shares.

| `--mix-delay` | acknowledgement of 34 batches: median, maximum | largest share of one registry in a mix | of all registries | epochs of the initial load |
|---|---|---|---|---|
| 0 | 0.8 s, 2.0 s | 100% | 100% | 2; the first had only one hospital |
| 86,400 | 13.5 s, 33.5 s | 33% | 75% | 1 |

I expected pairs of batches. With withdrawals and corrections, two batches of equal size never quite cover
each other, so mixes had 3 or 4. The three registries are neighbours in the rotation, which gave the 75%.

## Simulation

`EpochPlanner` under `SimulatedNetwork`, seed 1, added records only. *Daily*: for a year, each of 17 sites
sends one batch a day at a uniformly random minute, with the generator's site shares (1.6% to 16%) times
0.5 to 1.5. *Share* is a registry's fraction of a mix, averaged over the registries'
rows: the precision of a linker that knows the mix. A registry has 1.6% to 3.8% of all rows.

| daily | wait: median, p99 | registry rows mixed alone | with a share over half | share |
|---|---|---|---|---|
| delay 0 | 0 | 98.5% | 98.8% | 99% |
| 1 h | 0.8 h, 1 h | 41.5% | 55.0% | 63% |
| **24 h** | 1.4 h, 10.3 h | 0.0% | 6.8% | 24% |
| 24 h, no hold | 1.4 h, 10.3 h | 0.0% | 6.9% | 24% |
| 24 h, hold until the deadline | 1.6 h, 9.5 h | 0.0% | 3.1% | 18% |
| 24 h, three times the cover | 4.1 h, 17.4 h | 0.0% | 0.0% | 12% |

*Busy*: for three days, a random hospital sends 1,000 rows every 10 s, and a registry 10,000 every 8 hours.

| busy, 24 h | wait: median, p99, maximum | registry's median wait | share |
|---|---|---|---|
| **hold of 1 h** | 10 s, 40 s, 110 s | 90 s | 50% |
| no hold | 10 s, 7.8 h, 15.6 h | 42 min | 50% |
| three times the cover | 30 s, 210 s, 350 s | 270 s | 25% |

Without the hold, small batches leave in pairs and never add up to cover a large one. A hold until the
deadline would let one site's backfill stall the whole network for a day. Three times the cover halves
the share, but a network of two or three sites, or an initial load whose largest site has over a quarter,
could not provide it, and would always wait for hours. It is the next step for a large network.

## Faults of the earlier rule under a long delay

| fault | fix, and the options rejected |
|---|---|
| The wait started again at each failover, and whenever the site was unreachable | It runs from the commit time in control. A site that was down past its deadline now goes alone. |
| In an initial load the small files left first, and the largest had no cover | The first epoch waits an hour for all sites. |
| Withdrawals, repeated rows and a resent extract counted as cover | The shuffler pulls record tokens and counts what linkers will see. A withdrawal count in control was simpler, but sites cannot tell a correction from a new record. Without any delay nothing is pulled. |
| Clients timed out after an hour | The receipt has the deadline, and the default timeout starts there. |
| A plan was replaced as soon as one of its sites failed | It waits an hour for the site. Waiting longer lets one site stall all others. Keeping the plan's rows together in later epochs needs stored groups with their mix boundaries. |

## Required cover

Under the default, a batch without cover still went alone at its deadline, and a large batch behind an
old small one needed almost none. Now the cover falls to a floor. Only an explicit `mix_delay_seconds`
means a deadline, so the default's 24 hours moved to `cover_period_seconds`. One number with a flag
was the alternative, but `--mix-delay 3600` would then have had two meanings.

The floor is ½ × min(1, other sites' rows ÷ own rows). With a fixed ½, the larger site of a 95/5
network could never be covered. The factor ½ leaves each site twice its share of the traffic.

`CoverSimulationTest`, seed 1: the scenarios above in steps of 5 minutes (busy: 10 s), after an initial
load of 42M rows, with 250,000 rows a day. Seeds 2 and 3 gave the same medians within an hour; their
worst maximum was 129 h for 95/5 and 155 h for the backfill of 8 days.

| final rule | wait: median, p99, maximum |
|---|---|
| daily | 2.8 h, 12 h, 20.5 h |
| busy | 20 s, 80 s, 130 s |
| 60/40 | 8.9 h, 51 h, 84 h |
| 95/5 | 21 h, 55 h, 89 h |
| 60/20/20 | 9.3 h, 54 h, 88 h |
| daily, and a registry's backfill of one day of the network's rows | 2.7 h, 11.7 h, 36 h |
| the same with 8 such batches | 2.8 h, 50 h, 138 h |
| the other sites, for 30 days beside one batch of 20 days, which is never covered | 4.3 h, 24 h, 24 h |

| one part removed | effect |
|---|---|
| an uncovered site's oldest batches join an epoch | 60/20/20 stalls for 306 days, and the 8 batches never leave. A backlog above one epoch's cover only grew. I had expected the hold to suffice. |
| the hold of a whole period for an overdue site | The backfill of one day waits 21 days instead of 36 h. |
| its limit to one day in seven | Beside the uncovered batch the median is 12.4 h instead of 4.3 h. |

I first ended the hold after a week. A backlog that was still draining then lost its cover: the 8
batches took up to 26 days.

To keep registries from covering each other, the sites of an epoch must hold a share of the published rows:

| daily, required share | wait: median, p99 | a registry's share of its mix | registry rows without a hospital |
|---|---|---|---|
| none | 1.3 h, 10.2 h | 25% | 1.5% |
| ⅛, falling to 0 | 1.8 h, 10.4 h | 17% | 0.0% |
| **¼, falling to 0** | 2.8 h, 11.8 h | 11% | 0.0% |
| ½, falling to 0 | 5.1 h, 16.7 h | 6% | 0.0% |
| ¼, constant | 2.8 h, 13 h | 10% | 0.0% |

A constant share gains little, and a silent site with over three quarters of the rows would stop all others.

### Replaced plans

We believed that only a plan of several mixes could be replaced after linkers had seen some of it. But
shufflers store no mix: each attempt pulls it again, so any failure between sending and publishing,
followed by the loss of a site, was enough. A relink or refit that took the plan's epoch number also
dropped the plan, with no site failure at all.

The plan is now recorded after its first mix is pulled, just before that is sent. A recorded plan is
thus one that linkers may know, with no flag and no further write. It is identified by its batches.
It is not replaced while any site requires cover, even a site outside the plan: rows that linkers have
seen would count as that site's cover. A lost site cannot change its policy, and a network-wide delay
would release every overdue batch, so the way out is `abandoned_sites`. Storing the ciphertexts on two
shufflers would avoid the stall, at the cost of writing every encoding twice more.

## Left open

- Waits have no bound without cover: a quiet network, one batch of over twice a day's other rows, or a
  site of a small network that keeps sending over twice its share. A withdrawal waits with them.
- A site with a delay of 0 takes all covered sites with it, so their rows do not add up for an overdue site.
- The floor is relative. A batch of one record needs one other, and while the other sites have
  committed few rows, a large site needs only half of those.
- Cover is counted for an epoch. A mix has the same fraction of each site's rows, not of its added records.
- The first epoch with batches of all sites meets the floor in rows; repeated rows can make it less in records.
- If no large site ingests for most of a day, registries cover each other.
- Added records cover a site's corrections and withdrawals. A linker that knows that the other sites sent
  none can attribute them.
- The simulation's arrival times are independent. A registry that ingests long after all hospitals waits
  for their next day.

## Found by review

- Sites with 60, 20 and 20% of the initial load: the two small ones covered each other and left after an
  hour, and the large one went alone a day later. A first epoch with batches of all sites now takes them all.
- One site that failed while its records were counted ended the planning for all. With four such sites,
  one was always due for another try, and nothing was published. It is now left out of that plan.
- Not fixed: if control's clock is ahead when a batch is committed, that batch waits longer by the error.
- Under required cover, a registry's 750,000 rows left with one hospital's test row, since the first site to
  load has most of the rows. The lower minimum now applies only once every site has rows. With two sites,
  one row still suffices.
- A site whose first load came 61 minutes after the others' never found cover. The first epoch now waits a
  whole cover period for it; a later site must send its load in parts, or set a mix delay.
