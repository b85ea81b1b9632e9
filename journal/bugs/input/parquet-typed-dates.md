# Settings for text changed Parquet's dates

**Found by.** The independent test of the clients, and a review of `CellParser`.

**Symptom.** `date_format: yyyy-dd-MM` swapped day and month of a DATE column. Dates that pyarrow wrote as INT96 moved back a day under
`time_zone: America/New_York`.

**Cause.** Typed values were parsed like text. INT96 does not say whether it is in UTC.

**Fix.** `date_format` applies only to text. An INT96 column that is at midnight UTC throughout is rejected if the zone would move it.

**Test.** `FormatSettingsTest`.

**Cost.** One more pass over each INT96 column. Naive INT96 values with a time of day [need the file's Arrow schema](local-int96-timestamps.md).
