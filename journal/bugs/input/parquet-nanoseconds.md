# Zoned Parquet timestamps in nanoseconds were rejected

**Found by.** The independent test of the clients.

**Symptom.** Every such pandas file was malformed, even if the column was ignored.

**Cause.** DuckDB has no `epoch_us` for that type.

**Fix.** `epoch_ns` reads it; a cast would round the last instant of a day up. Ignored columns are not read.

**Test.** `FormatSettingsTest`.

**Cost.** None.
