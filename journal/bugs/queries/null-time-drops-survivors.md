# A time that was null without the event left only the dead

**Found by** the independent test of the statistics.

**Symptom.** With `time: death_date - entry` and `event: died`, an `exists` variable, two-year survival was 0.29 for 0.856.

**Cause.** The compiler set only the event's own node to false. The null flag of `min` or `first` is another reduction, with a longer filter.

**Fix.** `NullTimes` compares the reductions' filters and windows. It refuses a time that implies the event, and a time and an event that both
need a kind of record that neither `cohort` nor the index record guarantees. The second rule also finds `died_of_cancer` and
`death_date - entry <= 365`. Two unrelated filters that select the same persons only in the data are not detected.

**Test.** `ExcludedUnitsTest.timeThatIsNullForCensoredUnitsIsRefused`.

**Cost.** A query that drops persons without such a record on purpose must say so in `cohort`.

**Completion.** The independent test of this fix got 0.58 for 0.857 from filters that only overlap, such as a date bound on the time and a window on the event, and from
`LEAST(death_date, stroke_date)` with `died OR had_stroke`. `NullTimes` now also removes, all at once, the records whose filters share a condition other than a date bound
between the time and the event, and refuses if both are then false for a unit of the cohort. Removing every record but the index record would also have refused
`COALESCE(death_date, last_visit)`, which censored persons do have. The same test has these cases.
