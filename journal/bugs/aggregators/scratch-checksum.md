# One flipped bit in `scratch/` published a withdrawn record

**Found by** the independent test of the paths that start at larger sizes.

**Symptom.** A bit of a row id was flipped in a run file during a key rotation. The next epoch had a withdrawn record
in place of a live one, and a mean of 2.488 for 2.

**Cause.** Run files had no checksum. The linker authenticates a ciphertext and its token, but never sees the row id.

**Fix.** Each bucket ends in a CRC32C of its index and its rows, and its offsets must lie within the file. A mismatch
fails the relink, which starts again with new runs. The [comparison with the sites' digests](../restore/restored-segment-tombstones.md)
would now refuse such a layout too.

**Test.** `RunFilesTest` flips each bit of a run file.

**Cost.** Four bytes for each bucket of each run.
