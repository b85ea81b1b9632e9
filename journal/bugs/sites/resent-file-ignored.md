# Sending a file again corrected nothing

**Found by.** The independent tests of the operator's tools and of epochs.

**Symptom.** After an upgrade, or a note about a default birth date, the same file was `replayed`, although its dry run
had corrections.

**Cause.** An upload without a key was a retry whenever its bytes were equal.

**Fix.** It is a retry only if it changes nothing against the rows after its earlier batch. Otherwise it is a new batch,
whose id derives from that one's. If a later batch changed one of its records, it still needs a key.

**Test.** `SiteTest.sameBytesStoreTheirCorrectionsOnceTheyAreReadDifferently`, which records the upload as an earlier release would have.

The script that showed the case of the birth date now ends in its set-up. It expects a note that asks for the earlier file again, and three false ages,
but the later batch [corrects those ages by itself](../linkage/default-birth-date-by-file.md). A replacement that checks the ages by queries, before and after
the file is sent again, fails on release 0.2.0 and passes now.

**Cost.** A retry without a key is compared with the stored rows.
