# One free dry run ended a gateway

**Found by** the independent test of the ledger.

**Symptom.** Two documents of 240 KB each caused an `OutOfMemoryError`: long keys around a long list, and a `CASE` with a long subject and 2,000 branches.

**Cause.** Every node of a document stored its whole path. The parser shares the subject of a `CASE` among its branches, but
the canonical text repeats it, and its length was checked after it had been built.

**Fix.** A path is formatted only for an error. The length of all of a document's expanded expressions is counted before any is formatted.
The gateway also parses each canonical expression as the workers will, so a dry run no longer calls a query valid that they refuse.

**Test.** `DocumentSizeTest`, which bounds the allocated bytes.

**Cost.** A second parse of each expression that is not written canonically.
