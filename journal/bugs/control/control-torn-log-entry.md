# A power loss during an append made control discard its logs

**Found by** a reading of Ratis's log reader, and separately the independent test of the core.

**Symptom.** Members that lost power during one flush all quarantined their storage.

**Cause.** Segments are preallocated with zeros, so a partial entry fails its checksum instead of ending the file.

**Fix.** After a failed start, `TornSegments` cuts the open segment at its first invalid entry, if that entry reaches into a
sector of zeros. A flipped bit leaves no such sector, so it still counts as corruption. A sector that is lost later looks the
same; the member then has an old disk, which its recovery covers.

**Tests.** `RecoveryTest.allMembersKeepTheirLogsAfterAPowerLossDuringAFlush`.

**Cost.** None.
