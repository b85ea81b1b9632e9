# Sending a file again corrected nothing

**Found by.** The independent tests of the operator's tools and of epochs.

**Symptom.** After an upgrade, or a note about a default birth date, the same file was `replayed`, although its dry run
had corrections.

**Cause.** An upload without a key was a retry whenever its bytes were equal.

**Fix.** It is a retry only if it changes nothing against the rows after its earlier batch. Otherwise it is a new batch,
whose id derives from that one's. If a later batch changed one of its records, it still needs a key.

**Test.** `SiteTest.sameBytesStoreTheirCorrectionsOnceTheyAreReadDifferently`, which records the upload as an earlier release would have.

**Cost.** A retry without a key is compared with the stored rows.
