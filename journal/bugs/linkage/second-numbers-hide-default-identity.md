# Second registrations switched off the search for default identities

**Found by** the independent test of the clients.

**Symptom.** At a registry where 6% of the patients had a second number, 150 unidentified patients were one person.

**Cause.** A site that seemed to [number each visit](namesakes-hide-default-identity.md) had no default identity at all.

**Fix.** There, an identity still counts as a default if 32 of its rows have a sex and none has 80% of those, unless 80% of all have one of fewer than 20 addresses.
A first fix ignored the address, and its independent test made 40 persons of one patient whose recorded sex changed. A second accepted any number of addresses, and merged 150 patients with 60.

**Test.** `SharedIdentitiesTest.siteThatNumbersEachVisitDropsOnlyAnIdentityWithTwoSexesAndNoAddress`, and the test after it.

**Cost.** A patient with 32 visits, a changed sex and no address is split. With one sex or few addresses, such rows equal those of a frequent patient, and stay one person.
