# Two stray quotes dropped the rows between them

**Found by.** The independent test of the clients.

**Symptom.** 200 of 1,000 rows were stored, without a note.

**Cause.** The file is valid by RFC 4180, with one cell of 800 lines.

**Fix.** A cell is rejected if its first line has enough separators to end a row, and its last line exactly those before its
column. A first fix accepted any larger number there; an independent review showed that it rejected notes with many commas.

**Test.** `FormatSettingsTest`.

**Cost.** A real multi-line cell of that shape is rejected too.
