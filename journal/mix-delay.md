# The default mix delay

## Problem

Every site's mix delay was 0 unless it set one. A batch that arrived alone was a mix of one site, so a
linker that knew when a registry ingests knew its encodings. On a real cluster under the standard load,
all 6 registry batches were mixed alone. No delay that helps meets the target of 10 s for an
acknowledgement: cover cannot arrive faster than other sites' batches.

## Decision

The description has a delay for every site without its own: 24 hours from `network init`, and 0 from
`cluster init`, where one user holds all keys and the target is measured. Rows go on as soon as they are
covered, so the bound matters only in a quiet network. [Epochs](../docs/epochs.md#when-rows-are-mixed)
has the rules.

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

## Left open

- A share of 24% to 50% is far above a registry's share of the network, and registries cover each other.
- A replaced plan still shows the failed site's rows, if its mixes had reached the linkers.
- A large batch behind an old small one inherits its deadline, and needs little cover.
- Two sites alone cover each other at once only with equal counts. If one has 10% fewer, both wait 2.4 h.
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
