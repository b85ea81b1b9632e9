# A mean counted the exceptions from one usual value

**Found by** the independent test of the estimates, on a cluster.

**Symptom.** 997 persons had one admission and 3 had two. With `min: 0` at epsilon 10, `count` times (`mean` - 1) was about 3.

**Cause.** The thresholds cover a usual value at `min` or `max` only.

**Fix.** `MeanEstimator` withholds the estimates if the sums of the steps and of the squared steps from the nearest value both fail the noisy half of a threshold. As for
[`xtx`](bug-moments-differ-by-small-count.md), a noise of 10 or more is exempt. So are two sums of 0, or no constant would have a mean; without noise, a null thus shows that there is an exception.

**What is left.** A few exceptions that are far from the usual value give a large sum of squares, which passes. Its independent test showed that the two sums then give their number (`meanDoesNotCountAFewDistantExceptions`, expected to fail). With two adjacent usual values, the mean and the standard deviation
give the exceptions; the interval shows that deviation too. A threshold there would withhold the mean of each count that is nearly always 0 or 1, so it was not built. `meanAndDeviationDoNotCountTheExceptionsFromTwoValues` is expected to fail.

**Test.** `SmallCountTest.resultIsTheSameForFourAndForNineRarePersons`.

**Cost.** With little noise, the mean of a nearly constant value is null. The same test found ordinary means of small cohorts null at epsilon 10, if they were within 10 / `count` of a step.
The sum of squares now needs only 10 plus three standard deviations of its noise, which makes that rarer.
