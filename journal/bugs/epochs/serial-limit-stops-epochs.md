# A very large network could reach the limit of serials before its purge

**Found by** the review of the known issues; by reading, since it needs over 430M live records.

**Cause.** A view has one bit for each serial up to the last removed one, in a message of at most 64 MiB: 536M serials. Beyond that, a
linker without the previous view cannot open the next, and no epoch is published. The relink that drops removed serials was due only at a fifth.

**Fix.** It is also due above 500M serials, once 5M are removed. Only a network of about 530M live records still reaches the limit.

**Test.** `BackgroundLinkageTest`, of the condition alone.

**Cost.** Near that size, a relink after every 5M corrections and withdrawals.
