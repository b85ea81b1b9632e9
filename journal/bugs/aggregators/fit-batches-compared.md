# A Newton fit was refused as corrupt without any fault

**Found by** `StudiesTest.queryOfEachConstructIsAcceptedAndEqualsTheOracle`, in which two queries with Newton fits failed on every retry.

**Cause.** The two evaluations of a circuit shuffle a fit's units differently. A pass divides the units into batches, and each batch's two totals were compared, although only their sums are equal.

**Fix.** The batches are not compared. `RedundantCircuit.openFitPass` compares the statistics of all batches before it opens them, as it did before.

**Test.** That test.

**Cost.** A fault in a batch is found at the end of its pass.
