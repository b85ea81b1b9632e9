# A default name without a birth date merged its patients once they had 20 addresses

**Found by** the independent test of the clients.

**Symptom.** 150 unidentified patients of two sexes had one name and no birth date. With 25 addresses among them they were one person, without an alarm.

**Cause.** The site took 20 addresses under a name without a birth date for namesakes, and left them to the linkers, whose rule for shared identities needs a birth decade.

**Fix.** Such a name counts as missing if its rows have two sexes, and most of the site's rows have a birth year.

**Status.** Open for one sex, and at a site that mostly lacks birth dates. These are also the rows of namesakes, whose name and address are all that links them to other sites.

**Test.** In `SharedIdentitiesTest`, `dropsADefaultNameWithoutABirthDateThatHasTwoSexesAndManyAddresses` and `keepsNamesakesOfTwoSexesAtASiteWithoutBirthDates`.
`dropsADefaultNameWithoutABirthDateThatHasOneSexAndManyAddresses` is expected to fail.

**Cost.** 32 real namesakes of two sexes, all without a birth date at a site that usually has one, link by `patient_id` and extra identifiers only.
