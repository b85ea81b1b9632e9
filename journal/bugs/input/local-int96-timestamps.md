# Local timestamps in INT96 moved to another day

**Found by** the independent test of the clients.

**Symptom.** pyarrow with `flavor="spark"` wrote timestamps without a zone. The site asked for `time_zone`, and under `America/New_York` moved 500 of 2,400 admissions to the day before.

**Cause.** Every INT96 column counted as UTC, although the file's `ARROW:schema` said that this one has no zone.

**Fix.** Such a column is local time. Without that schema, nothing in a file tells local times from UTC, so it stays UTC, and the manual names the setting for local times.

**Test.** `FormatSettingsTest.int96TimestampsAreLocalIfTheArrowSchemaHasNoTimeZone`. The case without that schema, `localInt96TimestampsWithoutAnArrowSchemaKeepTheirDay`, is expected to fail.

**Cost.** The libraries `arrow-format` and `flatbuffers-java`, 230 kB together. pyarrow reads the UTC instants of Spark without a zone, so a file that it has
rewritten counts as local too, where release 0.2.0 applied `time_zone`. Nothing in the file differs, and the receipt has a note.
