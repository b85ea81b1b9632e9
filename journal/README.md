# Journal

The history of the project. The [manual](../README.md#documentation) describes the product as it is today; an entry here
describes it as it was when the entry was written.

## Decisions

Each entry has the problem, the options that were tried with their numbers, and what failed. Add one line for a new entry.

### Structure and tests

- [The baseline](decisions/baseline.md)
- [The module layout](decisions/module-layout.md)
- [The history checker](decisions/history-checker.md)
- [The duration of `scripts/test`](decisions/test-duration.md)
- [JVM options](decisions/jvm-options.md)
- [Start-up time of commands and nodes](decisions/start-up-time.md)
- [The console's plots, editor and state](decisions/console-libraries.md)
- [Comparison with a general engine](decisions/peers.md)
- [Measurements of releases 0.2.0 and 0.3.0](decisions/release-measurements.md)
- [The main job on separate machines](decisions/separate-machines.md)
- [420M records at 100 sites](decisions/ten-times-the-records.md)
- [Earlier measurements](decisions/earlier-measurements.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Review of the cryptographic and privacy code](decisions/privacy-review.md)

### Ingest and epochs

- [Site storage and ingest](decisions/site-storage-and-ingest.md)
- [Opt-outs, erasure and snapshots](decisions/opt-outs-and-erasure.md)
- [Adding columns and levels to a running network](decisions/growing-dictionary.md)
- [Loading 42M records](decisions/initial-load.md)
- [A site's CPU for a record](decisions/site-load.md)
- [Acknowledging a batch once its mix covers it](decisions/acknowledge-when-covered.md)
- [Linking long histories](decisions/long-history-linkage.md)
- [Correcting default dates and identities on read](decisions/corrections-on-read.md)
- [Epochs on a schedule](decisions/epoch-schedule.md)
- [Epochs without one organization](decisions/shuffler-outages.md)
- [Cover and the mix delay](decisions/mix-delay.md)
- [Dividing the shuffler](decisions/shuffler-tasks.md)
- [Standby shares](decisions/standby-shares.md)
- [Partitioned standby shares, for three or four operators](decisions/partitioned-standby-shares.md)
- [Layouts on the workers' disks, and three replicas](decisions/worker-layouts.md)
- [Reading OMOP and FHIR](decisions/omop-and-fhir-readers.md)
- [Code systems and whole codes](decisions/code-systems.md)
- [The order of records of one day](decisions/same-day-order.md)

### Linkage

- [Keeping incomparable encodings apart](decisions/encoder-id.md)
- [Encoding and blocking](decisions/linkage-blocking.md)
- [Blocks for few fields and many errors](decisions/linkage-few-fields.md)
- [The linkage model and its fit](decisions/linkage-model.md)
- [Clustering](decisions/linkage-clustering.md)
- [Estimating linkage error without labels](decisions/linkage-estimates.md)
- [Incremental linkage: search the graph, store none](decisions/incremental-linkage.md)
- [What the linkers' view discloses](decisions/privacy-evaluation.md)

### Queries and statistics

- [A query's identity, and its final states](decisions/query-identity.md)
- [Query planning](decisions/query-planning.md)
- [An explicit encoding of plans](decisions/plan-encoding.md)
- [Which statistics to release, and how to split epsilon](decisions/epsilon-allocation.md)
- [Discrete Gaussian noise](decisions/gaussian-noise.md)
- [Projects that account in zCDP](decisions/zcdp-accounting.md)
- [Estimators that describe the cohort](decisions/estimators.md)
- [Predicting a release in the dry run](decisions/dry-run-predictions.md)
- [Newton fits](decisions/newton-fits.md)
- [Damped Newton fits](decisions/damped-newton-fits.md)
- [Weights, competing risks and covariates that change](decisions/weights-and-segments.md)
- [Differences between the counts of a study](decisions/count-differences.md)

### Secure computation

- [The circuits' roofline](decisions/circuit-roofline.md)
- [A worker's kernels](decisions/worker-kernels.md)
- [A real worker's profile, and the heaviest queries](decisions/worker-profile.md)
- [Compaction](decisions/compaction.md)
- [Fault checks without a second evaluation](decisions/fault-checks.md)
- [A query's rounds](decisions/query-rounds.md)
- [Cheaper record circuits](decisions/record-circuits.md)
- [Episodes and references to the index record](decisions/episodes.md)
- [Periods, dependent variables and ages on a date](decisions/periods.md)
- [Sums in many groups](decisions/grouped-sums.md)
- [Histograms on shares](decisions/histograms.md)
- [Limits of the circuits](decisions/limits-of-circuits.md)
- [Long histories and many units](decisions/long-histories.md)

### Aggregators and scheduling

- [The query path](decisions/query-path.md)
- [A query's steps in the gateway](decisions/gateway-steps.md)
- [Query failover and scheduling](decisions/query-failover.md)
- [Overload and slow links](decisions/overload.md)
- [Growth by machines](decisions/growth.md)
- [One order for all waits](decisions/one-queue.md)
- [Any three of four operators](decisions/committees.md)
- [Tasks with two homes](decisions/task-scheduling.md)
- [Layouts: immutable segments with tombstones](decisions/layouts.md)
- [Share caches](decisions/share-caches.md)
- [Party links](decisions/party-links.md)
- [The order of bytes on a long link](decisions/link-priorities.md)
- [The fixed costs of a query](decisions/fixed-costs.md)
- [A worker's memory, under overload and after a start](decisions/worker-memory.md)
- [Why saturated workers left cores idle](decisions/worker-stalls.md)

### Control

- [How a site knows that a query was admitted](decisions/admission-tickets.md)
- [The budget ledger](decisions/budget-ledger.md)
- [Control members with old or empty disks](decisions/control-recovery.md)
- [Witnesses of a rollback, and the first start of a site](decisions/rollback-witnesses.md)
- [A restore of control that keeps the promises](decisions/control-restore.md)
- [Pinning the order of sites and operators](decisions/network-order.md)
- [Limits of control and gateways](decisions/limits-of-control-and-gateways.md)

## Bugs

Each entry says how a bug was found, its cause and its fix.

| area | covers |
|---|---|
| [aggregators](bugs/aggregators) | workers, sessions, shards and caches |
| [budgets](bugs/budgets) | debits, retries, refreshes and grants |
| [clients](bugs/clients) | the CLI, the console, Python and R |
| [control](bugs/control) | the replicated log |
| [disclosure](bugs/disclosure) | thresholds, and what a result shows |
| [epochs](bugs/epochs) | shufflers, the schedule and the mix |
| [estimation](bugs/estimation) | estimates and their intervals |
| [input](bugs/input) | reading a site's files |
| [linkage](bugs/linkage) | encodings, clusters and linkers |
| [operations](bugs/operations) | certificates, settings and monitoring |
| [queries](bugs/queries) | the query language and code matching |
| [restore](bugs/restore) | backups and restores |
| [sites](bugs/sites) | a site's replicas, uploads and audit log |
| [verification](bugs/verification) | tests and the history checker |
