# A read error on the shufflers ended a paid query

**Found by** reading `LayoutService`, in the independent test of the write path.

**Cause.** It answered NOT_FOUND for any `IOException`. If all shufflers did so, as when they run out of file descriptors or
mappings, a worker took the layout of an earlier epoch for lost, and the debited query ended as `epoch_expired`.

**Fix.** NOT_FOUND means that the shuffler's own copy is absent or corrupt. Any other error is UNAVAILABLE, and the query is retried.

**Test.** `LayoutServiceTest.answersNotFoundOnlyForAnAbsentOrCorruptFile`.

**Cost.** None.
