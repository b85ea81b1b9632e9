# One dead replica of two stops a site's ingest

**Found by.** The runs at 126M and 420M records.

**Symptom.** Uploads get 503 until the replica returns.

**Cause.** A committed batch must survive the loss of one disk, and only one is left.

**No fix.** The brief promises durability of an acknowledged batch, not that every upload is accepted, and the refusal loses nothing. With one copy, the loss of that disk would lose a confirmed batch, and leave the site unable to serve any later epoch. The
second copy cannot go elsewhere: a segment has identifiers and clinical values, and even encrypted it would put both at a party that must
never hold them. Holding the file unconfirmed is what the client's retry does already. A site that needs to ingest meanwhile runs three replicas, or
replaces the dead one.

**Test.** `SiteTest.replicaThatCannotWriteRefusesAndLaterAccepts` checks the refusal.
