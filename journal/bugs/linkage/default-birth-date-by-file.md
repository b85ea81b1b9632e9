# Ages depended on the division of rows into files

**Found by.** A review of the documented limits, and the independent test of the clients.

**Symptom.** A default birth date gave 300 false ages in three files, and none in one. Daily files stored their newborns
without an age, for good.

**Cause.** The file and the site's stored rows were counted separately, and a record never regained an age.

**Fix.** `BirthDateIndex` counts both together, without sampling. A newborn keeps its age. That left rows stored before the
counts showed a default with their age, and the counts kept replaced and withdrawn rows and depended on their order. The default dates
are now a function of the live records alone, and each batch carries an `AgeCorrection` for every live row that disagrees with them.
Such a row is merged in key order and flagged, so that it makes no retry ambiguous. Masking ages at query time was rejected: full chunks
are cached by workers and kept as standby shares, and an epoch's values must not change.

A file of withdrawals alone carries no correction, which could make it wait for a deferred batch. 1970-01-01 and 2000-01-01 stay
listed: a small site's counts cannot tell three such defaults from real dates, and a null age is no false one.

**Test.** `DefaultBirthDatesTest`, which compares 60 random files with one file of the live records; `SiteTest`; `OracleTest`.

**Cost.** 12 bytes of memory for each stored row, a recount of them in memory for each upload, and one pass over the stored names at the first upload after a
start.
