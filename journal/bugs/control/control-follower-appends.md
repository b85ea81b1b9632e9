# A follower acknowledged entries that it lacked, and committed entries of the wrong leader

**Found by** a review of Ratis's later fixes. The test of the clients had seen a member of a new cluster that never became ready.

**Symptom.** A single follower that is sent the leaders' messages shows four faults:

| messages | Ratis 3.3.0 |
|---|---|
| an append, then a vote request of a higher term without that entry | acknowledges and votes, so a committed entry can be lost (RATIS-2644) |
| an append, then a longer one from the same index | acknowledges the second without writing it |
| a heartbeat without a previous entry | commits its own entry 0, even if the leader has another. Each then rejects the other's indexes 0 and 1 for ever, as in the log of the member that never became ready |
| an append from index 0 | commits one entry more than it has compared |

**Cause.** Ratis queues appends behind its check of the term, deduplicates them by their first index, and counts a missing
previous entry as index 0. By its source it also replies before the flush after a truncation (RATIS-2906). Version 3.3.1 fixes
none of these.

**Fix.** Ratis's queue is off. `AppendSequencer` orders appends and votes, limits the commit index to what was compared, and
releases an acknowledgement only after the flush and in the same term. A snapshot at index 0 is ignored, which frees a member that
is already stuck.

**Tests.** `FollowerAppendTest`; all four fail against Ratis alone.

**Cost.** None measured.
