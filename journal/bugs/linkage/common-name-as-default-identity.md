# A large site took its most common name for a default identity

**Found by** a benchmark at 42M records.

**Symptom.** One hospital dropped the names and addresses of its rows with "Michael Smith" and no birth date, so they linked by `patient_id` only.

**Cause.** The limit of 32 patient numbers did not grow with the site. The second condition, two sexes, was meant to tell a default from namesakes,
but identities are Soundex codes, and Michael and Michelle have one. A bare year or a site without addresses had the same fault, as did the
receipt's note on a frequent name without a birth date.

**Fix.** An identity must have four times the patients that the site's other rows predict. `NamesakeEstimates` takes the higher of two estimates.

| option | why not, or why |
|---|---|
| compare spellings instead of Soundex codes | Unisex names remain, and stored segments list the keys |
| a limit that is a share of the site's rows | It misses a rare default name at a large site |
| the name table | It has a few hundred English names, and no joint frequencies |
| given name times family name | Too low for names of one origin, such as Maria Garcia |
| full name times birth date | Undefined at a site without birth dates |
| the higher of the last two | Chosen. It also makes the condition of two sexes unnecessary, which fixes [a default name with one sex](default-name-without-birth-date.md) |

**Test.** `SharedIdentityCountsTest`.

**Cost.** 8 bytes of a site's memory for each row. A common name that a site uses as its default is found only at three times its real patients.
