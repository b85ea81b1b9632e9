# A patient stayed unlinked after the site gave the records one number

**Found by.** The independent test of the fixes of sites.

**Symptom.** After following the receipt's note, 12 patients at two sites counted as 24.

**Cause.** The sample of the rows below the horizon still had the shared identity, and overruled the batch's own list.

**Fix.** The sample's shared identities apply only to batches of earlier releases, which have no list.

**Test.** `SharedIdentitiesTest`. Its `keepsAPatientWith32NumbersAndNoAddress` is expected to fail: such rows look exactly like unidentified patients under a default name.

**Cost.** None.
