# A replica with an empty disk confirmed writes against a backup of control

**Found by.** The independent test of the fixes of control's restore.

**Symptom.** Before `restore begin`, such a replica answered a withdrawal of 20 persons with `published` and
`unknown_withdrawals: 20`; after the restore they counted. Its denial of one project erased the lost denial of another.

**Cause.** Only a node that has seen the lost log can detect the backup. The peer was asked only for the second copy of a
batch, so not for a file without changes, nor for a policy. The edited old policy was the newest, and replaced the peer's copy.

**Fix.** Both writes first ask the peer whether control has all its batches and registers (`PeerHistoryCheck`).
Without that confirmation, an upload is refused, and a policy may only add restrictions. It then records its last confirmed
predecessor in `base_version`. A replica that holds a later version than that merges the restrictions of both. A key
rotation needs no check, since its effect does not depend on the lost history.

Rejected: keeping an empty replica unready until its peer answers. It could then neither serve queries nor deny a project
while the peer is down, and a replica with an old disk would still confirm the writes.

**Test.** `SiteRestoreTest`, `SitePoliciesTest`. The first version merged only the newest policy file in `segments/`, and
`SiteRestoreTest` lost the denial when the backup was copied into a directory that had been used.

**Cost.** One call to the peer and one read of control for each such write. While the peer is down, a file without
changes is refused like any other, as are `--undeny` and `--allow-all`. A denial waits up to 5 s for a
paused peer. A merge drops a lost `--undeny` or mix delay.
