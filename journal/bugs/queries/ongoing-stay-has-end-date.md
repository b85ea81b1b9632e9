# `end_date IS NULL` missed every ongoing stay

**Found by** a field case: 20 persons in hospital on a day, for 50.

**Cause.** Sites stored `start_date` in an empty `end_date`.

**Fix.** Sites store the empty cell. Its value planes still hold `start_date`, and only its presence plane is 0, so the shares and
segments of earlier releases keep their meaning. Null tests read that plane. Plain SQL nulls were rejected: every query with
`end_date - start_date` or a window would have lost its one-day visits.

**Test.** `RecordSemanticsTest`, and the random queries against the oracle.

**Cost.** Rows of earlier releases count as ended until their site sends them again. A null test of a computed value, such as
`end_date - start_date`, does not see the empty cell.
