# One patient was several persons above 32,768 records, or under 32 patient numbers

**Found by** the review of the known issues.

**Symptom.** 11,000 records of one patient at each of three sites gave two persons. 60 records with 60 patient numbers gave 60.

**Cause.** Clusters were divided at the limit of one site, although a query counts 1,048,575 records of a person. A site took
any identity with 32 patient numbers for a placeholder.

**Fix.** Clusters are divided only above 131,072 records. An identity whose rows have one sex and few addresses stays one person.
Without a sex or an address, those rows are exactly what [unidentified patients](default-identity-in-daily-files.md) give, and stay apart.

**Tests.** `SkewTest.linksAPatientWith11000RecordsAtEachOfThreeSites`; `links100000IdenticalRecordsIntoOnePerson`, which required four persons;
`TraitLearnerTest.dropsAnIdentityOfManyPatientNumbersOnlyIfItsRowsShowSeveralPersons`. On real processes, a patient with 96,000 records at three
sites and one with 60 numbers each counted once.

**Cost.** Such a person is one wide row of every circuit: a query with episodes took 20 s beside the 96,000 records, on a loaded machine.
Unidentified patients with one default name, birth date, sex and address are now one person. `name-counts/` has format 2, and is recomputed.

**Still open.** A first version divided only at 1,048,575 records. A patient with 480,000 then counted once, also in a query with a window, but a query
with episodes ended a worker with 4 GB of heap, twice in two runs. At 131,072 slots it passes with 1 GB. A stopped worker refuses every project's
queries, so the limit is 131,072. Seventeen sites at their own limit give five persons, fewer than a cell needs.
`ClusteringTest.joinsAPatientWhoIsAtTheRecordLimitOfFiveSites` is expected to fail. No site can refuse such a file, since none knows a patient's records
elsewhere. A site limit of 131,072 divided by the number of sites, 7,710 for 17, would refuse patients that release 0.2.0 counted right, and would change with each new site.
Refusing queries while a person is divided would let one site's placeholder stop every project.
