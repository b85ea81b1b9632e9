# A fault inside a circuit gave a plausible wrong number

**Found by** the benchmark's oracle, when [JDK 25.0.3 miscompiled a copy](../../decisions/jvm-options.md): 3 of 82 answers were wrong. That cause has a workaround, but any other hardware or compiler fault had the same effect, and the result was stored for ever.

**Cause.** A permuted plane, a gate's local product and an additive total have one holder, and every value of theirs is a valid share. The existing checks compare the two holders of a share.

## Fix

| step | check |
|---|---|
| selection, paddings, batches, cached matrices, Newton steps, release, standby columns | a second evaluation with fresh masks (`RedundantCircuit`). Selection, batches and Newton steps also change the dealer and the direction |
| permutation | each plane keeps its number of set bits (`BitCountCheck`). A second run would cost 14% of a worker, and repeat a miscompilation on the same input |
| replication | each plane keeps the XOR of its words |
| opened capacities and overflows | the parties compare them. In the first injections, a disagreement made them wait for each other |

The difference of two evaluations is not opened, because after a fault it can be one person's contribution. `ShareEquality` reveals only whether it is zero. New shares enter the cache
after all checks. A failed check takes the existing path: the worker empties its caches, and the gateway runs another attempt under the same debit. The noise is a function of the keys, the plan and the epoch, so it repeats.

The earlier argument against a second evaluation was that a miscompiled method fails again in the same JVM. It does, but on other random shares, and so with another error. Not built:
known-answer lanes miss a fault in any other lane, and invariants would need one design for each of the gates, the compactions, the sort and the ring sums, some of which keep no parity.

## Injected faults

A bytecode transformation made 81 methods of `mpc` change their first array argument on return, at one party. Each trial chose one method, and ran one of `SampleQuery`'s six queries on one of six routes, on 6,400 persons, from the selection
to the output. The other trials gave the right output, as when the word was not used.

| fault | trials of each | one evaluation: wrong, detected | two evaluations: wrong, detected |
|---|---|---|---|
| one bit in one call | 1,800 | 102, 117 | **0**, 315 |
| a random word in one call, and in 1% of the others | 720 | 156, 105 | **1**, 378 |
| the first word of every call, by an error that depends on its value | 720 | 134, 241 | **0**, 434 |
| the same bit of every call | 720 | 111, 221 | **9**, 412 |

So wrong outputs fell from 503 to 10. The miss in the second row was not examined; faults in both evaluations can suppress the same cell. An earlier, smaller series had 3 misses of 360 in the third row, all in a public plane, which has no mask.
In 8 trials with two evaluations, and 9 with one, the parties stalled. Those 8 had changed an opened value after its comparison; a real attempt then ends at its deadline, without a number.
The permutation, Newton steps and standby columns were not part of these trials.

A fault with the same effect on both evaluations stayed open. [Other checks](../../decisions/fault-checks.md) have since replaced the second evaluation.

## Tests

`RedundantCircuitTest`, `ShareEqualityTest`, `PermutationTest.detectsAPlaneThatChangesOnItsWay`, and on a cluster `AggregatorTest.aCorruptShareCausesARerunAndNeverANumber` with `permuted-plane` and `totals`.

## Cost

The circuits' time, bytes and rounds double, as does the memory for a fit's units. Fetching does not change. `CircuitBenchmark` on 18M persons, with one and with two evaluations, on a busy machine:

| class | MB that a party sends | rounds | core-s |
|---|---|---|---|
| count | 45, 90 | 218, 441 | 0.8, 1.2 |
| rate | 66, 132 | 220, 447 | 0.8, 1.6 |
| mean | 62, 123 | 273, 551 | 0.9, 1.6 |
| linear regression | 85, 171 | 236, 474 | 1.1, 2.3 |

On a cluster with 2M persons at three sites, 40 standard queries ran one at a time after 25 others, once for each build, on the same busy machine. All nodes took 1.7 and then 2.9 core-s for a query, an operator sent 21 and then 44 MB,
and the median wait was 0.22 and then 0.51 s. None was refused, and the oracle found all 145 answers of both runs right. The rate of 5 queries/s at 42M records was not measured in this comparison.

The two evaluations run one after the other, so that a batch needs no more memory. Between distant operators, where rounds and bytes limit a query, expect twice the wait and little over half the capacity; that was not measured.
