# An exception in one command stopped all control members for good

**Found by** the independent test of control, as the general form of a crash after a late grant.

**How it showed.** In a test of control's state, a recovered debit that took a project's spent budget beyond 60 digits threw from `applyEntry`.
Every member applies the same entry, and again at each start.

**Cause.** Only refusals were caught.

**Fix.** A command's writes are buffered, and its outcome depends only on the entry and the state. So any other exception now discards all of them, on every member alike.
The sender gets `internal_error`, and each member logs the cause. A failed read of the store and an unknown command or format still stop the member, since its peers can apply that entry.

**Test.** `RandomCommandsTest.commandThatThrowsIsRefusedWithoutAnyOfItsWrites`. The class also applies random commands in a random order, restores included, and checks
each project's budget after each. 100 seeds of 8,000 commands found no other exception. Without the fix of the late grant, one of its four seeds fails.

**Cost.** A later release that makes such a command succeed must still refuse the stored entry.
