# UTF-16 without a byte-order mark was rejected for its cells

**Found by.** The independent test of the clients.

**Symptom.** The errors named cell counts and values, and not the character set. Likewise, a file with only a header was `published` without a word.

**Cause.** Header names are matched without their punctuation, which included the NUL characters.

**Fix.** A line with a NUL is no header, so the error names `charset`. A file without rows gets a note.

**Test.** `FormatSettingsTest`, `RecordChangesTest`.

**Cost.** None.
