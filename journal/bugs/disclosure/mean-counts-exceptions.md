# A mean counts the exceptions from one usual value

**Found by** the independent test of the estimates, on a cluster.

**Symptom.** 997 persons had one admission and 3 had two. With `min: 0` at epsilon 10, `count` times (`mean` - 1) was about 3.

**Cause.** The thresholds cover a usual value at `min` or `max` only.

**Open; an attempt was reverted.** The gateway withheld the mean if the sums of the steps and of the squared steps from the nearest value both failed the noisy half of a threshold. Its independent test found two faults.
Ordinary means were null at epsilon 10: 3 of 3 runs each for 200 gestational ages and for 60 scores. And 3 exceptions that are 4 steps away passed, since their squares add up to 48, and the two sums gave their number.
With two adjacent usual values, the mean and the standard deviation give the exceptions too. An exact threshold needs the count of each value in the circuit.

**Tests.** `SmallCountTest.meanDoesNotCountTheExceptionsFromOneValue` and `meanAndDeviationDoNotCountTheExceptionsFromTwoValues` are expected to fail.
