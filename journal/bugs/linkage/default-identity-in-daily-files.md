# Unidentified patients in daily files became one person

**Found by** the independent test of the clients.

**Symptom.** Ten files of 15 patients with one default name and birth date, and their own `patient_id`, gave one person. In the first load they gave 150.

**Cause.** A site learned such an identity from a sample of the rows below a horizon, which moves only after months of daily files.
Linkers cannot tell a site's patient numbers from visit numbers, so they saw one patient.

**Fix.** Each upload counts the patient numbers of every name and birth date in the live records, also without a date. The segment's footer lists
the shared ones, and the encoder gets their rows without names, date and address. When the list changes, the batch repeats the
earlier rows, as it does for ages, so the division into files no longer matters. The receipt has a note. Rejecting the file was the other option;
it would stop a site's daily upload over rows that it can use.

**Test.** `SharedIdentitiesTest`. The first case now counts 150.

**Cost.** 16 bytes of a site's memory for each row, a second normalization of each uploaded row, and a pass over those counts for each upload.

**Still open.** Up to 31 such patients, or any number with one sex and one address, have the rows of
[one patient with several numbers](person-divided-at-32768-records.md). They stay one person, which lowers a count, while the other choice could release
one patient's cell. `dropsADefaultIdentityOf31Patients` is expected to fail.

**Why no fix is left.** For any n, the same bytes are n unidentified patients at one site and one patient with n numbers at another. No
rule counts both right, and a threshold only moves the error: `keepsAPatientWith32NumbersAndNoAddress` fails on its other side.

| considered | why not |
|---|---|
| refuse every such file | n starts at 2, so each second registration would stop a site's upload, with its withdrawals |
| refuse from 32 numbers on | it leaves n up to 31, and stops the daily file of each hospital with a default name. The receipt already names the ambiguity and its remedy |
| keep an identity with one sex as one patient | default names are often one for each sex, so any number of such patients would become one |
