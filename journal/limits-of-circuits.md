# Limits of the circuits

All come from the review of the known issues.

## A fault inside a circuit

Inputs and outputs have two holders, so a changed share is found. A gate's local product and the additive totals have one, and every value of theirs is a valid share.
No check of the existing messages can therefore find a fault there (`CompactionTest.aChangedWordOfTheTotalsIsDetected`, expected to fail).

| option | why not |
|---|---|
| compare a second evaluation | It doubles the processor time and traffic of every query, and needs a second triple: a miscompiled method fails again in the same JVM. With one worker for each operator there is none. |
| verify the gates with a protocol against malicious parties | It is another protocol for gates, shuffles, sorts and ring sums, and several times the traffic. |

Neither was built. The promises cover crashes, pauses and lost links, and the manual now says so where it had said "never". The one fault that has occurred, of JDK 25.0.3, now has a test:
`MiscompilationTest` crashes its JVM with `-XX:+LoopUnswitching`, and passes under the nodes' options.

## What aggregators see without a threshold

| value | why it stays |
|---|---|
| a chunk's capacity | It is a count plus a padding with a standard deviation of at least 57 up to epsilon 2.5. It sizes the messages, so hiding a small one means evaluating all persons. |
| a Newton step's sums | They are opened only after the model's events and non-events have passed their thresholds, with noise that the debit pays for. The next step needs them, or a matrix inversion and an exponential on shares. |
| a passed table's small noisy cells, at the gateway | The estimators need every cell; leaving out small ones biased the fits. |

All three are inside the query's epsilon and delta, and no researcher receives them.

An overflow never changes an answer: `CompactionTest.anOverflowOfAnyScheduleGivesTheReferenceTotals` forces it in 24 generated plans, with each bundle size and shuffle stage.
To force one, an operator must already know which pseudonymous persons the query selects, which is what the overflow shows.

## What a refusal or a latency shows

A query whose sums could overflow, or whose columns do not fit a worker, must be refused, and a refusal is free. So it shows that the network is larger than a bound that the query chose.
The first bound is a power of two; the second moves by one plane of all records. The dry run has neither size, so it calls such a query valid. Padding each response to the time of an uncached query on
all persons would hide the caches, at the price of having none.
