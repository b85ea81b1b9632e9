# Linkage splits some persons and merges some twins (open)

**Found by** the project's evaluation, and the review of the known issues.

**Symptom.** Person counts are 1 to 4% too high, and intervals leave that out. `Jayden` and `Kayden` with one surname, birth date and address are one person.

**Cause.** Both errors sit on one piece of evidence: records that agree in everything but the given name are twins, or one person with a typo, a nickname or a middle name.

## Attempts

Counts are for the standard population, seed 3, without `patient_id`. The 16 pairs of twins' names and 8 first-letter or inner typos are
model-labelled, and encoded without name counts.

| change | count error at 10,000; 70,000 persons | twins merged | typos split |
|---|---|---|---|
| none | 1.22%; 2.29% | 12 | 0 |
| two rare given names that differ near the start conflict | 1.75%; 2.60% | 9 | 5 |
| the same if either is rare | 2.43%; 3.36% | 6 | 5 |
| a prior 2 bits higher | 0.25%; 1.33% | 16 | 0 |
| twins weigh 4 bits less | 0.28%; 1.32% | 16 | 0 |
| the name table has the twins' names, as a large site's counts do | | 5 | 0 |

Each change to the model trades one error for the other. The two that meet the bound of 1% do so by merging twins as different as `Chloe` and `Zoe`.
None was adopted. What did help is the [size classes](expected-people-loses-links.md): from 3.86% to 2.29% at 70,000 persons, and from 4.11% to 3.07% at 1M.

## Why no fix is complete

Twins `Jayden` and `Kayden`, and one `Jayden` with a typo, can give identical files, so any linkage is wrong on one of them. The same holds for namesakes with one
birth date and a person who moved. A death could separate the namesakes, but no component may see both encodings and clinical values. A record under an alias has nothing in common
with the person's others. A health number in `--extra-identifiers` is the evidence that is missing.

An interval cannot include the error either. It differs by cohort and measure, and its only estimate is network-wide, can be a third of the truth, and
[is not differentially private](../disclosure/linkage-estimates-show-one-person.md). A fixed margin that covered the public sets would be 77%.

## The bounds that were lowered

At 5,000 persons with few fields, recall is 0.899 and 0.666 against the earlier bounds of 0.90 and 0.75. Blocks for 5,000 persons instead of 50,000 give 0.932 and 0.762,
but graph matching then recovers 1.21% of the surnames and 0.28% of the identities, from 1.08% and 0.13%. The target is 1.1% of surnames, so they were not adopted.

**Tests**, expected to fail: `LinkageScenarioTest.keepsTwinsWithSimilarNamesApart`, and in `LinkageQualityTest` `countsPersonsWithinOnePercentWithoutPatientNumbers`,
`linksNineTenthsOfThePairsAt40PercentOfTypos` and `linksThreeQuartersOfThePairsAt80PercentOfTypos`.
