# Site storage and ingest

## Problem

A site must never lose a confirmed batch, must serve the same rows from either replica, and must read
files as hospital systems and spreadsheets save them. A value that is misread in silence is the worst
outcome: it becomes a wrong answer that nobody can trace.

## Design

- One immutable, checksummed segment for each batch, on two replicas, named by its keyed digest.
  Control's log gives the order. A replica therefore has no state of its own to trust: at each start
  it reads the log, verifies each segment and fetches what is missing. An old, an empty and a corrupt
  disk take the same path. No embedded database was measured against this.
- Encodings are computed when the shuffler pulls them, and never stored. A key rotation is one more
  pull, with no migration at the site.
- One parser serves the dry run and the ingest. It accepts a form only if it has one reading.

## What testing found

A tool wrote one 12-row file in 74 variants. Each went through HTTPS into a running site, and the
stored values were compared, not only the status.

| outcome | variants |
|---|---|
| the expected result | 47 |
| rejected, with the line and the cause | 19 |
| changed on purpose, and read as changed | 5 |
| `sex` became null (`female.`, full-width letters), which the summary counts as `unknown_sex` | 2 |
| **misread in silence** | 1 |

The misread: a column of numeric procedure codes, exported as floats, has `94640.0`. Code
normalization drops dots, so it stored `946400`. The suffix is now removed after four or more digits.
Removing it always would be wrong, as the zero of the ICD-9 code `81.0` is significant.

Reading the parser for what a spreadsheet does to a file found three more, which the variants lacked:

- `1.23457E+11` was a valid `record_id` and `patient_id`. Different records replaced each other, and
  different patients shared a number. Now an error.
- Ambiguous birth dates rejected a file only if *no* birth date was valid. A spreadsheet in another
  locale converts just the dates with a day up to 12, so such a file passed with a note and lost
  those ages. Now 10 such dates and a fifth of the file reject it.
- Day numbers (`29252`) and `1-Feb-80` were kept as defective birth dates, whatever their share. They
  now count as ambiguous, and in a clinical column their errors name the cause.

Lost leading zeros cannot be detected, and are documented instead.

`SiteTest` checks the rest on real processes, and found no fault: idempotency across replicas; a
missing, a bit-flipped and a truncated segment; an empty disk; a replica that cannot write; key
wrapping; and queries and ingest during a rotation.

## One command rotated the key twice

On a busy machine, one `site rotate-key` gave version 3 instead of 2. Clients repeat a request on the other
replica when a probe takes 0.6 s, and a replica repeats its write after a conflict; both assumed that a
repeat is harmless. Each extra version costs a relink of all records. Not retrying would leave the caller
unsure whether the key had changed, so a version now records the idempotency key of its rotation.

## Default birth dates that no list has

Linkage learned them from the site's counts, but they still gave ages. Deriving `age` when the columns are built would have
corrected stored rows too, but changes the shares of published epochs, which workers cache and standby shares fix. So ingest
decides, from the site's current counts and a sample of 100,000 rows of the file, and stores the result. A stored age can
only be removed, or a small file would restore it and the next whole table remove it again. A date that most persons have
is a cohort's real one.
