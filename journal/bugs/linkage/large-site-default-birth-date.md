# A large site missed its default birth date

**Found by.** The independent review of the fixes to file input.

**Symptom.** Among 3.2 million persons, 160,000 on one date counted as 342 and kept a false age.

**Cause.** A row counted only if both of its names were new for the date, so the count saturated while the threshold grew
with the site.

**Fix.** From 32 persons on a date, each new pair of names counts. Pairs alone would count the misspellings of one frequent
patient as a default date at a small site.

**Test.** `BirthDateCountsTest`.

**Cost.** Up to 8 more bytes of memory for each person.
