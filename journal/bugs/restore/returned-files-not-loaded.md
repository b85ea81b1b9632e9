# A lease holder never loaded files that had returned

**Found by** the independent test of the write path: with one site down, ingest stayed blocked after three shufflers
came back with intact disks.

**Cause.** After a timeout, the holder kept its empty state until a newer epoch, which only a relink could publish.

**Fix.** The holder asks all live shufflers each second for the latest epoch's files (`PeerReports`), and loads the
epoch again once they have all. A relink is cancelled as soon as the state that it would replace is back, also that of
the linkers.

**Test.** `EpochFailoverTest.leaseHolderNoticesLostFilesAndLoadsThemWhenTheyReturn`.

**Cost.** One small call to each shuffler a second.
