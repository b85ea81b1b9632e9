# The first upload after a start waited for all stored rows to be read

**Found by** a measurement of the fixes for default birth dates and identities.

**Symptom.** At a site with 6M stored rows, a replica's first upload of 1,000 rows took over twice the 10 s that an acknowledgement may take.
So did the first one after a failover, since the other replica had indexed nothing.

**Cause.** The indexes of birth dates, shared identities and patients' record counts were filled by the upload that first needed them, and each row was normalized twice.

**Fix.** Every replica fills them in the background, one row group at a time, once it is ready and over 100,000 rows are new (`StoredRowIndexer`). A row is normalized once.

| 1,000 rows after 6M, in one process with 3 threads, on a loaded machine | release 0.2.0 | before | after |
|---|---|---|---|
| first upload after a start, s | 1.2 | 22 | 5.4 |
| later uploads, s | 0.1 to 0.2 | 1.8 to 4.8 | 1.2 to 4.3 |
| live heap, MB | 86 | 250 | 250 |

The later uploads still recount all live rows in memory, for about 0.5 core-s for each million. That is within the 10 s at this size, and ran in a heap of 520 MB, so it is unchanged.
By extrapolation it reaches 10 s at about 20M rows.

**Test.** `StoredRowIndexerTest`.

**Cost.** The replica that takes no uploads holds the 36 bytes a row too. The indexing took 39 core-s for 6M rows, at each start and once for each new row.
An upload that arrives before it has ended still waits for the rest. Readiness does not wait, since queries need none of it.
