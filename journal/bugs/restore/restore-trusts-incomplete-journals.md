# A restore called budgets exact without proof

**Found by** the independent test of the operator's tools.

**Symptom.** With empty workers that started in step 1, epsilon 4 was released from a budget of 2. So it was with an
administrator's profile that lacked newer workers. Old disks, removed workers and corrupt lines went unnoticed too.

**Cause.** A journal counted as complete if it started before `restore begin`, and the workers were taken from the profile.

**Fix.** Asking the administrator for the backup's last entry, as first proposed, would make the proof depend on a typed number.
Instead `restore reset` reports each node's last position: whatever precedes a lost entry and is in the restored log is in the
backup. Heartbeats give workers the end of the log, so a disk that ends more than 16 entries before another node's is outdated,
unless its operator confirms it. Journals list the workers, a corrupt line after the backup makes one incomplete, and control
refuses a description other than its own.

A worker that returned to an old disk long before the restore has a gap that no position shows. So it keeps the index of its last
debit in a register, and starts its journal again if it starts below that. A debit in the last 4 s before the rollback escapes this.

Not detected: old disks at all three operators that end within those 16 entries, or that all other nodes share, as when every
machine returns to one snapshot. No node then knows of the lost entries.

**Tests.** `RestoreStateTest.journalOfAWorkerThatStartedEmptyOnTheRestoredControlIsNotComplete`, the tests after it, and
`LedgerJournalTest`.

**Cost.** Workers write their position up to four times a second, and a register every 2 s while they run queries. If they stopped before control failed, `restore finish` needs
`--confirm-disks`.
