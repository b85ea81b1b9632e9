# A survival estimate was plotted without its interval

**Found by** the independent test of the console.

**Symptom.** An estimate between two null ones had no band.

**Cause.** A band needs two adjacent points.

**Fix.** Such an estimate gets a mark at each bound.

**Test.** `ConsoleTest.showsExactLabelsDistinctBoundsAndTheBoundsOfAnIsolatedEstimate`.

**Cost.** None.
