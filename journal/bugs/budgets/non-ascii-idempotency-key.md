# Two idempotency keys with an umlaut were one key

**Found by** the independent test of the clients.

**Symptom.** After an upload with the key `März`, the Java client's upload with `Mörz` was refused as `idempotency_key_reused`.

**Cause.** Java's HTTP client sends `?` for each non-ASCII character of Latin-1 in a header, and throws for any other.

**Fix.** The client percent-encodes them in UTF-8. It refuses a key with U+FFFD, which is what the command line gets for such a character without a UTF-8 locale.
If the same bytes were uploaded under the key with `?`, the site answers with that batch: a retry across the upgrade would otherwise undo later corrections.

**Test.** `SiteTest.nonAsciiIdempotencyKeysAreDistinct`.

**Cost.** One more lookup in control for an upload with such a key.
