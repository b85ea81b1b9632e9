# Parquet text ignored `decimal_separator` and `charset`

**Found by.** The independent test of the clients.

**Symptom.** The text `12.500` with a decimal comma was stored as 13.

**Cause.** The reader declared a decimal point for the whole file, and decoded binary columns as UTF-8.

**Fix.** Only floating-point and decimal columns have a fixed notation. A binary cell uses `charset` unless it is valid
UTF-8. A first fix always used it; an independent review showed that this garbled UTF-8 names at a site with a `charset` for CSV.

**Test.** `FormatSettingsTest` sends one row in CSV and Parquet under all 64 combinations of settings.

**Cost.** A binary cell in another encoding that is valid UTF-8 too is read as UTF-8. That is very rare in windows-1252, but
not in multi-byte encodings, whose columns should be written as strings.
