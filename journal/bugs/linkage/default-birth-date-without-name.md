# A default birth date kept its age beside a default or empty name

**Found by.** The independent test of the clients.

**Symptom.** 300 patients named `Unknown Unknown` with the birth date 1980-01-01 all had the age 45, without a note. On 1 January, distinct names did not help.

**Cause.** The counts took names and dates as linkage normalizes them: a placeholder name drops both, and 1 January is a bare year.

**Fix.** The counts use the date as typed. Without a usable name, a person is a `patient_id`, or else each row with a placeholder name.
1 January is a default only if it also has five times the persons of that day in both adjacent years.

Rows with neither a name nor a `patient_id` are not counted, as one frequent patient would look the same as many unknown ones, and lose
a true age. A later test showed the same bug for a site's own default name; the rows of a shared identity now count by `patient_id`.

**Test.** `DefaultBirthDatesTest`.

**Cost.** None.
