# A worker whose disk hung kept its queries

**Found by** the independent test of the core under faults.

**Symptom.** With one worker's file system frozen, the queries on its triple stayed open, and every node was ready.

**Cause.** A worker writes each debit to its journal before it opens anything. That wait had no limit, and its heartbeats went on.

**Fix.** After 10 s the session fails and names the worker, so the query reruns without it.

**Test.** `DebitVerifierTest`.

**Cost.** Each query that still reaches that worker loses 10 s, until it [reports the disk](hung-worker-stalls-standby-site.md).
