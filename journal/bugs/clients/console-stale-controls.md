# The console kept an old error, and Run after a revocation

**Found by** the independent test of the console.

**Symptom.** A dummy run's error stayed after the query was corrected. Run stayed enabled with a revoked token.

**Cause.** Only a click hid an error, and only a changed budget repeated the dry run.

**Fix.** An edit hides the error, and a refused budget request repeats the dry run.

**Test.** `ConsoleTest.keepsButtonsInPositionWhenAnErrorArrives`, `disablesRunAfterARevocation`.

**Cost.** None.
