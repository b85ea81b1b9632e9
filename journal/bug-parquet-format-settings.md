# Parquet text ignored `decimal_separator` and `charset`

**Found by.** The independent test of the clients.

**Symptom.** The text `12.500` with a decimal comma was stored as 13.

**Cause.** The reader declared a decimal point for the whole file, and decoded binary columns as UTF-8.

**Fix.** Only floating-point and decimal columns have a fixed notation. Binary columns use `charset`.

**Test.** `FormatSettingsTest` sends one row in CSV and Parquet under all 64 combinations of settings.

**Cost.** A configured `charset` now also applies to binary columns.
