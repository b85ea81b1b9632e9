# A decimal of over 38 digits changed record ids

**Found by** the independent test of the clients.

**Symptom.** With `record_id` as DECIMAL(76, 38), which is BigQuery's BIGNUMERIC, 509 of 3,000 corrections were added as second records, without a note.

**Cause.** DuckDB converts such a decimal to a double inexactly, and reports the column as DOUBLE.

**Fix.** The site reads each column's precision from the footer, also inside a list, and rejects a column above 38 digits unless it is ignored.

**Test.** `FormatSettingsTest.refusesDecimalsOfOver38Digits`.

**Cost.** Such a column must be exported as text, or as a narrower decimal.
