# `--refresh` paid again after a reformatting

**Found by** a review of [the first fix of `--refresh`](refresh-second-debit.md).

**Symptom.** A refresh was debited and printed nothing. After an edit of white space or a comment, its rerun paid for a newer epoch.

**Cause.** The profile kept the pending epoch under the digest of the query's exact text.

**Fix.** The file also has the query id. A refresh asks for the id of its query at each pending epoch, and reuses the epoch whose id is equal. Any delivery of that id ends the pending refresh.

**Tests.** `GatewayClientTest.refreshOfAReformattedQueryFindsItsDebitAndOtherQueriesDoNot`.

**Cost.** One more dry run for each refresh, and one for each distinct pending epoch.
