# Namesakes switched off the search for default identities

**Found by.** The independent test of the fixes of epochs and linkage.

**Symptom.** At a registry with one row for each patient, 60 pairs of namesakes made 150 unidentified patients one person.

**Cause.** A site counted as numbering each visit if most of its repeated identities had distinct numbers, however few were repeated.

**Fix.** Only identities with a year of birth count, and at least 5% of them must have several numbers.

**Test.** `SharedIdentitiesTest`.

**Cost.** At a site that numbers each visit and sees under 5% of its patients twice, a patient with 32 visits and no address is split.
