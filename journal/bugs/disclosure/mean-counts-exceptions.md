# A mean counts the exceptions from one usual value

**Found by** the independent test of the estimates, on a cluster.

**Symptom.** 997 persons had one admission and 3 had two. With `min: 0` at epsilon 10, `count` times (`mean` - 1) was about 3.

**Cause.** The thresholds cover a usual value at `min` or `max` only.

**A first attempt was reverted.** The gateway withheld the mean if the sums of the steps and of the squared steps from the nearest value both failed the noisy half of a threshold. Its independent test found two faults.
Ordinary means were null at epsilon 10: 3 of 3 runs each for 200 gestational ages and for 60 scores. And 3 exceptions that are 4 steps away passed, since their squares add up to 48, and the two sums gave their number.
With two adjacent usual values, the mean and the standard deviation give the exceptions too. An exact threshold needs the count of each value in the circuit.

**Fix.** `MeanExceptions` tests only the sums that bound the exceptions whatever the data: the squared steps from the nearest value, and the product of the steps from the two values beside the mean.
It applies where their noise is under 10, with a margin of three standard deviations in place of the 15 or more of delta, which had withheld the ordinary means. A sum of 0 is shown, so that constant values keep their exact mean.

**What is left.** 3 exceptions that are 4 steps away pass. Their moments equal those of 30 persons one step above and 18 one step below, so the result does not give their number, unless the reader knows the distance. With that knowledge any sum is a count.

**Tests.** `SmallCountTest.meanDoesNotCountTheExceptionsFromOneValue`, `meanAndDeviationDoNotCountTheExceptionsFromTwoValues` and `intervalOfAMeanIsTheSameForAllFewExceptionsFromTwoValues`.
