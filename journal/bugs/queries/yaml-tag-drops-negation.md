# `event: ! died` was answered as `event: died`

**Found by** the independent test of the clients.

**Symptom.** With R's negation and no quotes, 20 events were released where 70 were meant.

**Cause.** YAML reads a leading `!` as a tag, and the reader ignored tags.

**Fix.** A value with any tag but YAML's standard ones is refused, with the hint to write `NOT`. The stored result of such a query is that of the text without the `!`.

**Test.** `YamlTagTest`.

**Cost.** None.
