# Damaged and concatenated Parquet files were stored

**Found by.** The independent test of the clients.

**Symptom.** A flipped bit changed 120 to 248, and two joined files gave half of their rows. A truncated file was
rejected as "Invalid result set".

**Cause.** DuckDB checks no page CRC and reads only the last footer. Its driver hides early errors while it streams.

**Fix.** `ParquetIntegrity` walks the pages with Apache Parquet's metadata classes, and looks for a file boundary before
the footer. A failed statement is repeated without streaming, for its message.

**Test.** `FormatSettingsTest`.

**Cost.** One more pass over the file, and the dependency `parquet-format-structures`. Damage in a file without
checksums can still pass.
