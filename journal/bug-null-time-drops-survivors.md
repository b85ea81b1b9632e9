# A time that was null without the event left only the dead

**Found by** the independent test of the statistics.

**Symptom.** With `time: death_date - entry` and `event: died`, an `exists` variable, two-year survival was 0.29 for 0.856.

**Cause.** The compiler set only the event's own node to false. The null flag of `min` or `first` is another reduction, with a longer filter.

**Fix.** `NullTimes` compares the reductions' filters and windows. It refuses a time that implies the event, and a time and an event that both
need a kind of record that neither `cohort` nor the index record guarantees. The second rule also finds `died_of_cancer` and
`death_date - entry <= 365`. Two unrelated filters that select the same persons only in the data are not detected.

**Test.** `ExcludedUnitsTest.timeThatIsNullForCensoredUnitsIsRefused`.

**Cost.** A query that drops persons without such a record on purpose must say so in `cohort`.
