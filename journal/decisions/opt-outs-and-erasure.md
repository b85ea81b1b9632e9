# Opt-outs, erasure and snapshots

## Problem

A withdrawal needed every `record_id`, and the next visit or resend undid it: in an evaluation, 200 withdrawn patients were all counted again after one file. Nothing removed a row from a disk.

## Where the list lives

| option | why not |
|---|---|
| in the batches | Order and durability are free. But a patient without records needs a batch with a dummy row, which counts as the site's first load; and replacing a lost batch discards the list |
| one register, newest wins | 256 KiB holds 16,000 patients, and after a restore an empty replica's newer value replaces the lost one |
| **immutable changes, in control and in `segments/`, merged by union** | chosen. A lost undo leaves a patient out, which is the safe side |

A change has 128 bits of SipHash under the site's key for each patient: 64 for any spelling, and 64 for the exact one. One hash is not enough. With only the exact one, `7` in a list misses
a later `007`; with only the other, a site that has both loses a patient, for good in an erasure.

An upload is completed under one version of the list, and is repeated if control has another at its commit. A batch can still commit in the milliseconds after that check, and a request can
crash between its list and its withdrawals. One background task covers both: it withdraws any live record that the list excludes.

A snapshot is the same step. Both append withdrawals to the sorted rows of a parsed file, in a second temporary file, so validation, retries and the commit are unchanged. A snapshot is not repeated for a concurrent
batch of other records, since that batch can be taken as the later one.

**Wrong guess.** Filtering a recreated upload by the current list gives another segment than the lost one, so the documented restore failed after any later opt-out. A batch's entry now has the list's version.

## Erasure

Rows cannot be deleted, since layouts refer to their positions. An erased row becomes a withdrawal with an empty id, which linkers never receive.

| question | choice | rejected |
|---|---|---|
| What defines the rows? | Their positions, by batch digest, in the list's changes. Reads blank them whatever a file has | The patients' hashes: once the rows are blank, their withdrawals cannot be found. And an old file from a backup, beside a rewritten file of withdrawals, would revive the record |
| How is a rewritten file verified? | It keeps its name, which its footer repeats under the file's checksum | New digests in control: the order file, backups and recovery all use the name |
| When? | Once the oldest retained epoch has the withdrawals, and the replica's clock agrees | At once: a retained epoch would change, and a rerun would open another value under the same noise |
| The same rows again after an undo | The footer counts earlier erasures, so the segment has another name | Equal bytes would have been blanked as the erased batch |

Share masks depend on the plaintext. An operator that had cached a chunk would have seen, for each column, whether the erased rows had a value. The number of erased rows is therefore part of every mask of the site.

**Linkers.** A request that named serials, or hastened their withdrawals, would single out the site. The shuffler waits until the usual rule has disclosed the withdrawals, and then has every linker compact every removed record.
That rewrites nearly all shards, 32 GB at 42M records, at most once for each request, in the background. The time of the request says no more than the composition of a mix, which the threat model grants the linkers.

## Cost

CPU time of one replica's process with 1M rows of five columns, three runs each, on a machine that ran other work.

| step | seconds |
|---|---|
| the whole table again | 3.8, 3.9, 3.9 |
| the same as a snapshot that lacks 1,000 records | 7.4, 5.6, 4.7 |
| the same file with 16,000 patients opted out | 5.2, 4.5, 4.7 |
| and after their erasure | 5.6, 5.0, 4.8 |
| finding those patients' 48,000 records | 1.5, 0.6, 0.9 |
| rewriting the segments without their 96,000 rows | 1.1, in one run |

The first run of a step includes its compilation. The linkers' compaction after an erasure was not measured at full size.

## Limits

Erasing rows changes a site's name counts slightly, so a later relink can give a few other rows another frequency class. An erasure at an excluded site waits until the site is included again.
