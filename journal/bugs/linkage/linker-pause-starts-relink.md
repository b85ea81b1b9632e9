# A pause of two linkers started a full relink

**Found by** the independent test of the write path: each pause of 15 seconds caused one, although the timeout is 60.

**Cause.** The timeout fell to 3 seconds at the moment when all linkers were live again, but counted from the start of
the outage, and the shards had not been located since.

**Fix.** The short timeout applies only once every node of the role has been live for that long.

**Test.** `EpochFailoverTest.pauseOfTwoLinkersStartsNoRelink`.

**Cost.** A real loss is declared up to 3 seconds later.
