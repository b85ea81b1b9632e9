# Control members with old or empty disks

## Problem

Raft assumes that a member never forgets a vote or an acknowledgement. A restored, rolled-back or
replaced disk breaks that, and the member cannot tell it from a crash.
`RecoveryTest.ratisAloneLosesAcknowledgedEntryAfterRollback` shows the loss on Ratis 3.3.0: a, b and c
acknowledge an entry, a returns with an older disk, and a, d and e elect a leader without it.

## Options

| option | why not, or why |
|---|---|
| A. Remove the member, wipe it and add it back at each start; copy the best disk when all restart | Not built. Each restart copies the whole state, which includes all results, and takes two membership changes. A restart of all members needs a second protocol, which moves files behind Ratis's back. |
| B. Survey f + 1 others at each start, and vote only above their term and log | Chosen. One protocol for every start, and a normal restart costs one round trip. |

## The protocol

Ratis starts at once behind `RaftGate`, which drops votes, vote requests and appends. So a starting
member can report its own disk through Ratis, and nothing parses Ratis's files. `Recovery` then asks
the others for term and last entry. The maximum is the *floor*. The member moves to the floor's
term, accepts entries, and neither grants nor requests a vote in a term up to the floor's or for a
log below it. An acknowledged entry is on f others, so f + 1 others with intact disks include it.

B as first written on paper has three gaps.

1. **Messages of the previous start can still count.** A leader that the survey missed holds the
   member's old acknowledgement of an entry. A witness acknowledges it after reporting, the entry
   commits on f live disks, and the floor lacks it. So the survey must include the leader of the
   highest term (its log covers all it can commit), or all members. Otherwise a second round raises
   the term of f + 1 witnesses by 2, which leaves that leader, and a candidate one term ahead, without
   a majority. Only the last case forces an election, and it had no reachable leader anyway.
   A candidate can be further ahead, so the step is now larger: see [control-fence-term.md](../bugs/control/control-fence-term.md).
2. **Empty disks are not witnesses.** A marker file appears when a member has caught up, so a crash
   during recovery leaves it a non-witness. A new network needs all members, all empty. A member that
   moved corrupt files aside never counts as new: otherwise one bug that made all five quarantine their
   files would start a new history.
3. **The floor can be an uncommitted entry** whose only holder then dies. A member that sees no leader
   for the grace period surveys again.

Two old disks and one late member are three failures. Waiting 5 s for all members when there is no
leader covers the usual form of that, and each client's stored position detects the rest. A position
is (index, random id of the proposing start), because a restored log soon outgrows a bare index.

## What failed

- Repeating the term increase in each later survey was a livelock: three members raised the term to
  567 in 30 s and no election finished. Once is enough, as old messages stay dead.
- Ratis never lowers a follower's match index, so an older follower stalls. The survey makes the leader
  restart that follower's appender, with no election. Doing so for a member that was being added
  removed its appender for good; it is now done only for members of the configuration.
- A switch to start from a minority of disks did not work: Ratis ignores the votes of empty logs. It
  was removed. The operator copies the best disk to the others, which is also how a backup is restored.
- Wrapping Ratis's transport in a proxy broke every leader, because `GrpcLogAppender` casts it.
- We assumed that a failed write closes Ratis, so that the supervisor restarts it. With a file size
  limit of 0 on all five processes, no leader was elected again after the limit was lifted: Ratis keeps
  running and fails every later write. The member now restarts on `notifyLogFailed`.
- Once, at a load average of 160 on 32 cores, a restarted leader was not ready after 120 s. Its logs were
  lost, and later failovers did not repeat it, so the cause is unknown. A member that has joined and
  is not ready for 15 s now restarts Ratis, but only if enough others answer for it to join again:
  otherwise a short outage of three survivors would become a permanent one.
- A wiped member reported `ready` up to one poll before it wrote its marker. Killing all members in
  that gap, and starting four, left two witnesses and no leader. `ready` now includes the marker.
- In history run 58213, a restarted member's log writer failed with `lastWrittenIndex == 312` at entry
  341. By Ratis 3.3.0's source, this follows when a follower installs a snapshot that is older than the
  end of its log: `syncWithSnapshot` moves the writer back, and the log keeps its later entries. The
  restarted appender was sending a snapshot then. The check fails before any write, the member restarts
  Ratis, and it had joined again 3 s later. It was not reproduced, and was left alone.

Ratis does not sync its log directory or a received snapshot. The gate syncs the directory after a
vote, and before an acknowledgement when its listing has changed. This was not tested under power loss.

## Restoring a backup

The first written procedure was never run. Running it on 18 nodes showed three faults:

- Every node logged the lost history, but all reported `ready`, so the alert on `ruvale_ready` was silent.
- It had sites restore their disks to the backup's time, which deleted the only copies of acknowledged
  batches. Keeping the disks was no better: the scrub deletes a segment that control lacks after a day.
- A project that had spent 2 of 2 had 1 left, and no command could take it away.

A replica's `batch-order.v1` lists only committed batches, so it is now synced, and entries beyond
control's log are committed again at start. Lost debits have no second copy: gateways and aggregators
store none. A journal of debits at the aggregators would need a protocol to merge it, for a case beyond
the failure model, so an administrator writes the whole budget off instead and grants a new one.
