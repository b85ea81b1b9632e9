# Reading OMOP and FHIR

## Problem

Hospitals hold OMOP tables and FHIR exports, and each had to write a converter, with reference resolution and deletions. The readers had to feed the site's one validation and commit
path, name the source's row in errors, and handle half as many rows a second as CSV in constant memory.

## Design

The command converts the input to one CSV file in a private temporary directory, and uploads it. A side file has the origin of each line, and is read only to translate errors and notes.

| question | chosen | rejected, by reasoning and not by measurement |
|---|---|---|
| where to convert | In the command. The site gets no database password and no driver. | In the site. |
| how to find a day's changes | The site compares, and the upload is a snapshot of each table's prefix. | A watermark: the CDM has no change time and no tombstones. State in the command: a second copy of identifiers, which erasure would miss. |
| a row that the reader finds invalid | It is written with an invalid `record_type`, and the cause goes to the side file. So `--rejects`, its limits, and "a snapshot keeps a rejected row's record" exist once. | A list of rejects in the reader. |
| reading files | The site's `RowSource`, which already handles separators, titles, UTF-16, damaged gzip and Parquet checksums. | DuckDB's `read_csv`: a second set of sniffing rules. |
| the join with persons | A hash table in a mapped file, about 170 lines. The join is one lookup for each row, and OMOP's whole conversion takes 3 µs. | RocksDB or a DuckDB join, each expected to add as much again. |
| parsing FHIR | Jackson, bound to only the elements in use, on blocks of 512 KiB in parallel. | HAPI FHIR, which builds the whole resource. |
| a patient that an incremental export lacks | The site takes the identity from its last stored row (`PatientResolver`). | An API that returns identifiers, which would make the ingest token a key to them. Rows with only `patient_id`, which have no age or sex. |

**One column cannot hold all numeric codes.** RxNorm codes and OMOP's drug concept ids have the same range, and so do local item ids. So `concepts` has no drug codes, and of other numbers only those with
the form of a SNOMED CT id. That form can still equal a concept id, which `record_type` makes rare. Likewise CVX's 161 is not stored in `medications`, where it is acetaminophen: that omits
25,710 of GiBleed's 67,707 drug source values, whose concept ids stay.

**A repeatable read is not enough.** `TRUNCATE` is not MVCC-safe: a table that an ETL job reloads after the snapshot's start looks empty, and a snapshot upload would withdraw it. The reader
locks all tables before its first query. `OmopDatabaseTest` has that race.

**An observation is one record.** A deletion names `Observation/1` and no component, so records for components could not be withdrawn. The diastolic pressure is lost, and a note counts it.

## Public data

Each set was split over two sites by a hash of the row's id, with all persons at both, so that linkage had to join them. The reference was SQL in PostgreSQL 17 on the unsplit data, for FHIR on `jsonb`.
Queries had an epsilon of 10^9; a number of records is the count of persons times the mean.

**GiBleed 5.3**, from OHDSI's [EunomiaDatasets](https://github.com/OHDSI/EunomiaDatasets) (Apache 2.0), made with Synthea. One site read PostgreSQL, and the other files. The set has no names, so the patient index was generated.

| count | Ruvale | SQL |
|---|---|---|
| persons; their observation periods | 2,694; 2,694 | the same |
| conditions; drugs; procedures; measurements; inpatient visits | 65,332; 67,707; 37,409; 44,053; 1,037 | the same |
| persons with celecoxib and a gastrointestinal bleed, by concept id | 355 | 355 |
| women with K92 in `diagnoses` at 38 or older | 134 | 134 |
| persons with a drug of an expanded concept set, from 2000 on | 722 | 722 |
| changes in a second run | 0 | |

**The 100-patient export** of SMART Health IT's [sample-bulk-fhir-datasets](https://github.com/smart-on-fhir/sample-bulk-fhir-datasets) (CC0), made with Synthea, with the second of its two Observation files only.

| count | Ruvale | SQL |
|---|---|---|
| persons | 120 | 120 |
| conditions; drugs; procedures; measurements | 4,294; 7,263; 20,844; 19,330 | the same |
| inpatient; emergency encounters | 184; 251 | the same |
| death records | 40, one at each site | 20 patients |
| persons with hypertension and lisinopril | 17 | 17 |
| `bmi` of at least 30 from 2020 on; glucose values of at least 90 | 21; 114 | the same |

6,567 of GiBleed's drugs and measurements repeat an id. As plain `record_id`s they would have replaced other rows, so each is a record of its own.

Dry runs accept Synthea27Nj 5.4 as CSV and as Parquet, and the whole 10-patient export. They reject the MIMIC-IV demo, whose dates are shifted beyond 2075.

### Wrong guesses that this data showed

| guess | fact | change |
|---|---|---|
| Every row has a person. | 2,649 of its observation periods have none, which rejected both sites' batches. | These are left out with a note. Any other orphan stays an error. |
| 1,000 rows of one patient suggest a default identity. | A Synthea patient has 7,000 events, and the receipt advised sending them without a name. | With events, the note also needs 20 values of the other identifier. |

## Rewritten files

368 variants of six small files, with other separators, encodings, headers and spellings of numbers and dates, gave three silent differences. The source code `65363002.0` was stored twice, and `65.363.002` with its dots;
the type `OBSERVATION` was skipped with only a note. The concept id `0.0` was rejected. All four are fixed.

## Speed and memory

CPU time of one JVM in µs a row, for the conversion plus the site's parsing and segment, at 1.2M rows. The three inputs alternated three times on a loaded 32-core machine. CSV is the generated standard population;
the others are Synthea27Nj and the FHIR export, repeated under new ids.

| input | first pass | second pass, compiled | of that, the reader | rows a CPU second, against CSV |
|---|---|---|---|---|
| CSV | 23.8-25.2 | 12.7-13.2 | | 1 |
| OMOP files | 21.6-22.5 | 11.9-12.4 | 3.2-3.5 | 1.06-1.17 |
| FHIR, 1 kB a resource | 33.0-34.1 | 17.9-18.7 | 7.5-8.2 | 0.68-0.76 |

Reading PostgreSQL takes 3.1-4.0 µs without the server's time. Two thirds of the FHIR reader's samples are in Jackson. Timestamps missed the site's cache of dates, so they got a fast path;
on FHIR's rows the site went from about 1.15 to 0.8 times its time on CSV, measured in different runs.

With a heap of 48 MB the readers converted 2.5M and 25M OMOP rows, of 250,000 and 2.5M persons, and 1.2M and 12M FHIR resources (the same files ten times). The mapped tables are in the page cache.
The site itself still needs about 120 bytes for each row of an upload, as for CSV.
