# Ages depended on the division of rows into files

**Found by.** A review of the documented limits, and the independent test of the clients.

**Symptom.** A default birth date gave 300 false ages in three files, and none in one. Daily files stored their newborns
without an age, for good.

**Cause.** The file and the site's stored rows were counted separately, and a record never regained an age.

**Fix.** `BirthDateIndex` counts both together, without sampling. A newborn keeps its age, and a resent row follows
the current counts in both directions. Still open: the few rows stored before the counts show a default keep their age
until they are sent again.

**Test.** `DefaultBirthDatesTest`; the open part is expected to fail.

**Cost.** About 16 bytes of memory for each person, and one pass over the stored names at the first upload after a
start.
