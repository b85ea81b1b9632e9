# Keeping incomparable encodings apart

## Problem

A site that restarted with another `expected_people`, name table or encoder added encodings to the
linkers' generation without any check. They need not match the stored ones, so persons would split
without an error. This was found by reading; the loss of links was not measured.

## Options

| option | why not, or why |
|---|---|
| A. Store the version in each segment, shard and ledger file | Not built. Sites store no encodings, it changes three formats, and it misses two sites that disagree. |
| B. Send an id with each block, and have the shuffler relink on a change | Not built. One site with a wrong name table would start a relink that cannot finish. |
| C. Record the id with each version of the linkage key | Chosen. A generation has one key version already, and a rotation is already the way to encode everything again. It adds one protobuf field. |

Version 3 was its first use: a stored cluster of version 2 answered queries at once, and linked new
batches after a key rotation.
Not covered: a linker of an older release that receives a newer version's encodings.
