# Correcting default dates and identities on read

## Problem

When a file makes a birth date or an identity a default, the site stores the earlier records again in that file's batch. The copies
[count as the file's volume, and tie it to the batches of their originals](../bugs/epochs/copied-rows-defer-a-file.md).
The alternative is a versioned table for each site, applied on read. **It is not built**, and this entry lists what it needs.

## What depends on rows that never change

| place | today | with a table |
|---|---|---|
| segment | stores the corrected age | stores the computed age, and the dates in its footer. Epochs that end in an earlier release's batch keep the stored ages |
| watermark | a row count | also the table of its last *contained* batch, which need not be its last |
| `RowShareStore` | reuses every full chunk of a column and site | needs that version in its key, for columns that read `age` |
| `SliceShareCache` | keeps a column for the life of a layout's segment | needs all sites' versions in its key |
| standby shares | one file for each chunk and row count | a new version of every chunk before the batch is acknowledged, and the old one for as long as its epochs. Sharing only the changed chunks would show where a default date's rows are |
| oracle | follows the copied rows | follows the tables |
| mixes and ledger | pull ranges of new rows | also pull a list of old rows, whose new serials replace the old |

The site's share masks already depend on the plaintext, so two versions never share a mask. The identity summaries of segment format 3
say which rows have a date or an identity without reading identifiers.

## What it would not remove

Linkers need a new encoding of each row whose identity is dropped, and see it as a correction by one site. So those rows count as that site's volume
in any design that mixes them with an epoch. Only a relink hides them, and one file would then start a relink of all sites. Rows whose age alone
changes need no encoding, so the gain is there: they are usually the larger number.

Either half alone leaves the copies in place, and adds a second mechanism.
