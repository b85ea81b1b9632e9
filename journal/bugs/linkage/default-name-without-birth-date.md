# A default name without a birth date merged its patients once they had 20 addresses

**Found by** the independent test of the clients.

**Symptom.** 150 unidentified patients of two sexes had one name and no birth date. With 25 addresses among them they were one person, without an alarm.

**Cause.** The site took 20 addresses under a name without a birth date for namesakes, and left them to the linkers, whose rule for shared identities needs a birth decade.

**Fix.** Such a name counts as missing if its rows have two sexes, and most of the site's rows have a birth year.

**Status.** Open at a site that mostly lacks birth dates. The condition of two sexes [misjudged common names](common-name-as-default-identity.md), and the site's name frequencies replaced it.

**Test.** In `SharedIdentitiesTest`, `dropsADefaultNameWithoutABirthDateThatHasTwoSexesAndManyAddresses`, the same with one sex, and `keepsNamesakesOfTwoSexesAtASiteWithoutBirthDates`.
