# A record id with NUL padding became a second record

**Found by** a lead of the independent test of the clients: a dry run of a file from fastparquet's `fixed_text` counted 3,000 stored records as `added`.

**Cause.** That writer pads text of a fixed width with NUL, which is no white space, so it stayed in the id.

**Fix.** The record key ignores the padding, so the rule for lost zeros rejects a row whose id is live with another padding. Removing the padding from the ids
was rejected: a site that has always sent it would then duplicate each record that it corrects.
An independent test of the fix showed that an id whose own spelling is withdrawn needs the same guard as a GUID.

**Test.** `RecordChangesTest.refusesAnIdThatDiffersFromALiveOneInNulPadding`, `recordWithChangedPaddingIsGuardedAgainstItsWithdrawnId`.

**Cost.** As for [GUIDs](guid-in-another-case.md), a lost segment that release 0.2.0 wrote with padded ids needs its backup.
