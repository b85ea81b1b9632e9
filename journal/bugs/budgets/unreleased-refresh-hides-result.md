# An unreleased refresh of a history text hid its stored result

**Found by** reading control's admission.

**Cause.** A text from the history can have another identity than its entry, and then finds that entry by its stored text. The epoch came from those entries only if the identity had none. An open, failed or cancelled refresh is such an entry, so the text without an epoch joined or restarted the refresh, instead of returning the stored result. Nothing was debited twice. A refused refresh is in no index, and hid nothing.

**Fix.** The epoch is chosen among the entries of both kinds, with a released one first. Log entries of 0.2.0 have no text digests, so their effect is unchanged.

**Test.** `LedgerTest.unreleasedRefreshOfAStoredTextDoesNotHideItsResult`. **Cost.** None.
