# Restoring the authority's backup made a revoked key valid again

**Found by** the independent test of the operator's tools.

**How it showed.** The authority's directory was restored from before a revocation. Two admissions later its description had a higher version, and the revoked administrator created a project.

**Cause.** Only the versions of two descriptions were compared, and the manual asked for a backup after admissions only.

**Fix.** `organization install` and a running node refuse a description that lacks an installed revocation, and name the remedy. The manual asks for a backup after each change.

**Test.** `NetworkAuthorityTest.authorityThatIsRestoredFromABackupUndoesNoRevocation` and `NetworkFileTest.refusesADescriptionThatDropsARevocation`.

**Cost.** An edit of the description cannot undo a revocation. A node has nothing to compare at its start, so it accepts such a description if that was copied by hand.
The remedy includes the later files of `issued/`; see [the revoked key that was certified again](restored-authority-certifies-revoked-key.md).
