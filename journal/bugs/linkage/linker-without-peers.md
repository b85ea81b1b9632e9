# A linker that lost its links to the other linkers stopped all epochs

**Found by** the independent test of the cluster under load: every job ended with "Linkage failed 5 times".

**Cause.** Each retry gave chunks to the same linker. The count of failures was also never reset, so the fifth in a
relink of hours discarded it.

**Fix.** A retry leaves out one linker if the others have all shards: first the one whose chunk failed, then each other
in turn, because reading from the isolated linker fails too. The count restarts after a round that advanced.

**Test.** `IncrementalLinkageTest.jobLeavesOutALinkerThatReachesNoPeer`.

**Cost.** After any failure, the rest of that job has one linker fewer.
