# A dry run called a paid `--refresh` free

**Found by** the independent test of the clients.

**Symptom.** `--refresh --dry-run` reported the stored result's epoch and `free: true`.

**Cause.** The dry run ignored `--refresh`.

**Fix.** Both select their epoch with the same code; the dry run writes no file.

**Test.** `CommandLineTest`, in the test of retries.

**Cost.** None.
