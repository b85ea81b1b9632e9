# A linker that could not write left its shards with one copy

**Found by** the review of the known issues.

**Cause.** Shards moved only away from a linker that was down. One with a full disk answers pings, so two thirds of the shards had one
current copy until an operator acted, and a second fault needed a relink from all sites.

**Fix.** Once copies to a linker have failed for `linker_grace_seconds`, the other linkers also hold the shards that they would hold
without it. Its own copies are retried, and the extra ones are deleted when it has caught up.

**Test.** `IncrementalLinkageTest.shardsOfALinkerThatCannotWriteHaveTwoCopiesElsewhere`.

**Cost.** Meanwhile the others need the disk and memory that they need when it is down.
