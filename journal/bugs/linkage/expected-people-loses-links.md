# The default `expected_people` lost the links of a mid-size network

**Found by** the review of the known issues.

**Symptom.** At 70,000 persons with names, birth date and city, recall over all pairs was 0.35, and estimated as 0.81.

**Cause.** Above 150,000 rows, records took only the passes that are selective among 18M persons.

**Fix.** Three size classes, of up to 250,000, 1M and 4M rows, add the passes for their persons, at the 42 records for 18 persons that
the limits were chosen for. Blocks are only added, so stored encodings stay comparable and the encoder id is unchanged. A class's limit
replaces the encodings as the small network's does. Above 1M rows the model's prior follows the class too.

| persons, fields | recall before; its estimate | after; its estimate | count error before, after |
|---|---|---|---|
| 70,000, few, 10% typos, at most 24 records each | 0.804; 0.804 | 0.885; 0.853 | 16.3%, 9.7% |
| the same, all records | 0.348; 0.809 | 0.792; 0.884 | 16.6%, 9.9% |
| 120,000, as the first row | 0.803; 0.803 | 0.856; 0.833 | 16.2%, 11.6% |
| 500,000, as the first row | 0.777; 0.790 | 0.830; 0.819 | 18.2%, 14.0% |
| 1M, all identifiers, no `patient_id` | 0.924; 0.964 | 0.959; 0.968 | 4.1%, 3.1% |

Classes of 600,000, 2.4M and 9.6M rows gave 0.865 in the first row. Classes at each doubling, or one above 4M, were not built: a stored batch has
every class that its epoch can select, so they would multiply the work of the 42M load.

**Tests.** `LinkageQualityTest.linksAMidSizeNetworkWithFewFieldsUnderTheDefaultExpectedPeople`, `MidSizeNetworkTest`, `GenerationTest`,
`StoredCiphertextsTest`, `EncoderTest.onlyAddsEntriesInAMidSizeNetwork`.

**Cost.** Graph matching identifies 0.03 to 0.06% of such a network's records, as it does under a correct `expected_people`; under the old default
it was at most 0.004%. A growing network is encoded again three more times, and its person count rises each time. Acknowledged batches are stored in up to three
more encodings. From 4M rows to the real size, the default is still up to ten times too high.

**Upgrade.** A network of 1M to 4M rows keeps its model and has no class limit until `model_revision` is raised. On real processes, with 1.12M records
of 480,000 persons and no `patient_id`, the documented steps gave the links of a new network:

| state | F1 | person-count error |
|---|---|---|
| release 0.2.0 | 0.9647 | +4.0% |
| after the key rotation | 0.9729 | +3.4% |
| after raising `model_revision` | 0.9769 | +3.0% |
| the same files, linked from scratch in one process | 0.9760 | +3.0% |
