# Limits of the circuits

All come from the review of the known issues. Faults inside a circuit have [their own file](../bugs/aggregators/fault-inside-a-circuit.md).

## What aggregators see without a threshold

| value | why it stays |
|---|---|
| a chunk's capacity | It is a count plus a padding with a standard deviation of at least 57 up to epsilon 2.5. It sizes the messages, so hiding a small one means evaluating all persons. |
| a Newton step's sums | They are opened only after the model's events and non-events have passed their thresholds, with noise that the debit pays for. The next step needs them, or a matrix inversion and an exponential on shares. |
| a passed table's small noisy cells, at the gateway | The estimators need every cell; leaving out small ones biased the fits. |

All three are inside the query's epsilon and delta, and no researcher receives them. They still fall short of "only thresholded aggregates are ever revealed", so
`CapacityAuditTest.capacityDoesNotDependOnACountBelowTheThreshold` is expected to fail. Without capacities every query would take the dense route.

An overflow never changes an answer: `CompactionTest.anOverflowOfAnyScheduleGivesTheReferenceTotals` forces it in 24 generated plans, with each bundle size and shuffle stage.
To force one, an operator must already know which pseudonymous persons the query selects, which is what the overflow shows.

## What a refusal or a latency shows

A query whose sums could overflow, or whose columns do not fit a worker, must be refused, and a refusal is free. So it shows that the network is larger than a bound that the query chose.
The first bound is a power of two; the second moves by one plane of all records. The dry run has neither size, so it calls such a query valid. Padding each response to the time of an uncached query on
all persons would hide the caches, at the price of having none.

Neither breaks a promise: the sizes are those that the threat model lists for a researcher, and a latency depends on clinical values only through the paid capacities and a
site's scan of its codes, which the manual names as not defended.

## Access control

Each gap was checked against `Permissions`, `Visibility`, `ShareAuthorizer` and the RPC rules. None lets a party that the threat model covers read more than the model lists, so none has a test that is expected to fail.

| gap | why it breaks no promise |
|---|---|
| Any gateway reads every project's queries and results | Only a node that the network description lists as a gateway can, and it reads released values. It must be able to adopt any query. A researcher sees only their project |
| The gateway names a ticket's columns | Shares of a column are readable only by two operators together. With a project's token those two can submit a valid query on any column, so a site that compiled each query itself would stop nothing |
| Standby shares need no query | The site opts in. A worker gets only its own operator's shares, from the site or from a neighbour (`readCommonShares`), and those are random. Evaluating them needs the site's policy and a debit |
| A backup of control has the ticket keys | A forged ticket also needs a worker's certificate, and gives one operator's random shares. The site's policy and audit log still apply |
| An organization's key cannot be replaced | Its nodes' certificates can be revoked. A replacement would be a new feature, and the threat model says that it is missing |
| A site's invented records fill a cell | The site deviates from the protocol, and nobody may see the identifiers that could disprove it |

## A paid query without an answer

The promise is that a debited query reaches a final state and is never debited again; [a refund is not safe](limits-of-control-and-gateways.md). Each cause of a final failure was checked for
whether it can be temporary. [Two could](../bugs/aggregators/outdated-worker-ends-paid-query.md). The others are decisions (`site_declined`, `plan_changed`), a loss (`epoch_expired`), three days without a site or workers, or a defect of the
gateway. After each of them the same query runs again for free while its epoch is retained.

## Overload and lost triples

A slow or cold machine refuses part of 5 queries/s, an idle gateway refuses part of a burst early, and a lost triple aborts the other triples' batches in flight. The first two are free refusals with
`Retry-After`, before the ledger; the third costs seconds, and `AggregatorTest` compares the rerun's bytes. None loses or changes an answer, and the network's stated load is 2,000 queries a day. The missed targets are in the README.
