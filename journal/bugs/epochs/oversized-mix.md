# A mix above the message limit stopped all epochs

**Found by** the independent test of the write path: with six extra identifiers, 63,000 rows made a message of 69 MB,
and the recorded plan failed for ever.

**Cause.** The limit of 64,000 rows assumed 1,000 bytes a ciphertext. A small network with eight extra identifiers has
1,148.

**Fix.** A mix has at most 56,000 rows, and a test derives the bound from the largest encoding and the message limit. A
recorded plan names no mix size, so a network in that state goes on after the upgrade.

**Test.** `IncrementalLinkageTest.mixOfTheLargestEncodingsFitsInOneMessage`.

**Cost.** A load has a seventh more mixes.
