# Timestamps got their date in UTC despite `time_zone`

**Found by.** The independent test of the clients.

**Symptom.** Dates were a day early with a `date_format` that includes the offset, and with Parquet timestamps that have
only a converted type. Other offsets than zero ignored the setting.

**Cause.** The offset was looked for only after the pattern. DuckDB reports such a column as local time.

**Fix.** The parsed time and offset are used, also with a literal `Z`. A converted type without a logical type is UTC.
With `time_zone`, every offset is converted.

**Test.** `FormatSettingsTest`. Its Parquet files were written by pyarrow; one had its logical type removed.

**Cost.** Such files need `time_zone` now.
