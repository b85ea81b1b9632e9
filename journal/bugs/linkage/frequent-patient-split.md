# A patient with many records became one person for each record

**Found by.** The independent test of large inputs.

**Symptom.** 33,000 rows of one `patient_id` in two files, or 5,100 rows without one, gave as many persons. A cell with
only that patient was released.

**Cause.** The linkers treated over 32,768 identical entries, or over 5,000 patient numbers of one identity, as a
placeholder; a row without `patient_id` counts as its own number. The site checked its limit within one file only.

**Fix.** Identical entries are always compared. The limit of 5,000 does not apply if 100 addresses have half of the
records, as one patient's do. A first version counted addresses instead, and merged 3,000 patients with a default name and
two rows each, as a later independent test showed. A cluster above 32,768 records is divided into the fewest parts. `PatientRecordLimit` counts a patient's
live records at the site, with or without `patient_id`, again under the commit's compare-and-set. Rejection at the site
alone would not do, since several sites together can pass either limit.

**Test.** `SkewTest.linksAPatientWithoutAPatientIdAcrossBatches`,
`RecordChangesTest.limitsTheLiveRecordsOfAPatientAcrossFiles`. `SkewTest` required that 100,000 identical records stay
apart, which is this bug; it now requires 4 persons, with the same bound on comparisons.

**Cost.** The first upload after a start reads all stored identifiers once. Patients who share a default name, birth
date and address are merged unless the site has learned that default from their patient numbers, as they were below
5,000 rows; the alarm for oversized persons fires. The limit across sites was
[raised later](person-divided-at-32768-records.md).

The case that first showed the bug, two files of 16,500 rows under one `patient_id`, now ends with the rejection of the second file, so it
reaches no count. The case of 5,100 rows without `patient_id` counts one person.
