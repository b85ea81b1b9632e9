# A patient with a changed sex and mistyped postal codes became 300 persons

**Found by** the independent test of the clients.

**Symptom.** At a site that numbers each visit, a patient with 300 visits, two sexes and 25 mistyped postal codes was taken for a default identity.

**Cause.** At such a site, two sexes and 20 addresses sufficed, although 275 rows had one address.

**Fix.** The addresses also count as one person's if three of them have 90% of the rows. A limit of a third of the patient numbers was rejected: it would merge
150 unidentified patients with 20 to 49 addresses.

**Test.** `SharedIdentitiesTest.siteThatNumbersEachVisitKeepsAPatientWithAChangedSexAndMistypedAddresses`.

**Cost.** At such a site, unidentified patients are one person if 90% of them have the hospital's address, as they already were with fewer than 20 others.
