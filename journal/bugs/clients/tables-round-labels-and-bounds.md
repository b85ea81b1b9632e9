# Tables rounded labels, and made bounds equal

**Found by** the independent test of the console.

**Symptom.** An odds ratio of 1.000012 (1.000007 to 1.000017) was shown as 1, 1, 1. Numeric labels were rounded too.

**Cause.** The console showed four significant digits, and the terminal five.

**Fix.** Labels and integer parts are exact. A row gets as many digits as keep its numbers distinct.

**Test.** `ResultTextTest`, `ConsoleTest.showsExactLabelsDistinctBoundsAndTheBoundsOfAnIsolatedEstimate`.

**Cost.** None.
