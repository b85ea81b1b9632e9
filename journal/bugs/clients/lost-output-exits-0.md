# A command whose output was lost exited with 0

**Found by** the independent test of the clients.

**Symptom.** `query --csv` succeeded on a full disk.

**Cause.** `PrintStream` hides write errors.

**Fix.** `Main` checks the stream after every command.

**Test.** `QueryOutputTest.failsWhenTheOutputCannotBeWritten`.

**Cost.** A pipe that is closed early also gives the status 1.
