# Review of the cryptographic and privacy code

## Problem

The authors' tests check what the authors thought of. A model that had written none of the code read
it against the design: masks, noise, sensitivities, each RPC's rule, control's visibility, the mixes
and the manual's caveats. Every finding below comes from reading. None was run as an attack on a
cluster, so there are no success rates.

## Faults found and fixed

| fault | why it mattered | fix, and the options rejected | test |
|---|---|---|---|
| A query whose sums could overflow was refused, for free, if the epoch had more persons than its bound. The bound followed `min`, `max` and `limit` almost to the person | Bisection gave each epoch's exact person count, for populations above 1M, with no noise. The difference between two epochs tells whether a new record joined a known person | The bound is rounded down to a power of two, which lowers it by up to half (73M to 67M persons for `cost`). Comparing with `expected_people` would leak nothing, but gives wrong sums once a network outgrows it | `DisclosureControlTest` |
| A relink cut each site's whole log into equal fractions | Linkers recognize records by their tokens. Two sites that shared a mix are at different fractions of their logs, so the relink sorted that mix by site. Relinks start by themselves, so this undid every mix delay | A relink joins whole earlier mixes, whose boundaries the ledger's row order gives. A uniform shuffle of all rows would need random reads at the sites or all ciphertexts in memory | `MixBoundariesTest` |
| One row of any other site ended a mix delay | A registry's 1,000 rows then made 99.9% of their mix | It needs as many other rows as its own, and linearly fewer until the delay ends. A fixed requirement would send it alone at the deadline, after it had declined smaller batches | `EpochPlannerTest` |
| With `select: all`, intervals treated a person's units as independent, and the manual said so | Four equal units halved the interval without adding information | Sampling variances are multiplied by `limit`, the worst case. That is too wide when most persons have one unit. A cluster-robust variance needs further noisy statistics, and so epsilon | `AccuracyTest` |
| Every role could read each site's public registers | The standby register gave gateways and other sites that site's exact row count | Only the roles that see all watermarks read them | `ControlStateTest` |
| Column masks did not depend on the operators' order, which decides who gets the seed | After a reordering and a restart, one operator got the other share under the same mask | The mask key covers the order. Pinning the order in each data directory would cover standby shares too, but not an empty disk | `SiteSecretsTest` |
| An existing data directory kept its permissions | A mount point usually has mode 755 | Group and other lose their access at each start | `SecretFilesTest` |
| The refusal for too little memory named the size of the query's shares | That is proportional to the record count | It names only the limit | none |
| An empty project name skipped a site's policy | No caller used it | Removed | none |

## Read and found sound

- Each message of `mpc` is masked by the stream that its receiver lacks, and each lane has its own keys.
- The noise key covers the canonical text, the sites, the whole plan with its scales, the layout and
  every site's batch chain. Only a debit of that plan, epoch, cost and project releases a share.
- Sensitivities and gate margins match the table in the manual.
- A column's holders follow from its text alone, and its mask from its plaintext.
- Workers compare a digest of the whole request, so a gateway cannot give them different shards.

## The audit of each measure

The first idea was one event for a whole release. A regression spreads epsilon over many statistics,
so no event that a few thousand samples can observe comes near its loss. `PrivacyAuditTest` instead
estimates each statistic's loss from the three parties' outputs, and adds them up. At epsilon 2 and
2,048 samples for each neighbour, all nine measures give 1.5 to 2.5 at limits 1 and 2, and more than
3 with half the noise. It takes 15 s on a loaded machine.

## Left open, worst first

1. A covered site can still be half of its mix, and a batch that finds no cover within its delay is a
   mix of one site. [The mix delay](mix-delay.md) has the rates.
2. A linker still sees two different mixes of the same rows after the loss of all shufflers' files,
   and when a plan is made again without a site that has failed: after an hour under the default
   delay, or as soon as a site without a delay has a batch.
3. Latency is not padded. It shows which columns are cached, and a site's time for `has_code` depends
   on its codes.
4. Reordering `aggregator_operators` gives an operator the third share of stored standby chunks.
5. A free refusal still shows the population's power of two, and whether a query's shares fit in memory.
6. A gateway can read every project's stored results. A site's bearer token changes only with its
   organization's key. Revoking a certificate does not close open party links or control watches.
