# A recent default birth date gave the age 0

**Found by.** The independent review of the fixes to file input.

**Symptom.** 300 persons with a default date eight months before their visit were infants, without a note.

**Cause.** To protect newborns, every age of 0 was kept.

**Fix.** Only a row that starts within 28 days of its birth date keeps its age.

**Test.** `DefaultBirthDatesTest.removesTheAgesOfARecentDefaultDate`.

**Cost.** Rows within 28 days of a default date cannot be told from newborns, and still get the age 0.
