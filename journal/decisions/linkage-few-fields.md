# Blocks for few fields and many errors

## Problem

Without a street address, a pair with errors in two fields shared no block. A typo spares two parts of
a date and one end of a name, so passes such as year + day + both initials + city survive three typos.

## Options

Recall is for 5,000 persons with names, birth date and city, and a typo in 80% of each. Disclosure is
the percentage of surnames / identities from graph matching at 60,000 persons, seed 7.

| narrow list | recall | disclosure, standard | without street and postal code |
|---|---|---|---|
| no further passes | 0.43 | 1.00 / 0.09 | 0.99 / 0.07 |
| 18 passes, limits near 0.01, ten of them for all records | 0.78 | 1.28 / 0.40 | 1.29 / 0.42 |
| the same, all only for records without a building | 0.78 | 1.00 / 0.09 | 1.30 / 0.44 |
| only those with the city or the whole date | 0.67 | | 1.13 / 0.24 |
| limits of 0.004 | 0.69 | | 1.12 / 0.22 |
| **limits of 0.002** | 0.67 | | 1.06 / 0.15 |

Only the last of the new lists keeps surnames below 1.1%. It costs 0.11 of recall.

| other change | effect |
|---|---|
| five such passes in the general list | at 70,000 persons and 40% of typos, recall 0.58 to 0.71; identities at 200,000 persons without addresses 0.012% to 0.017%. Kept |
| three passes on initials in the coarse list | they displace better ones: historical_50k 0.8944 to 0.8936. Rejected |
| date + given name for a site's frequent patients, limit 1 | recall 0.962 to 0.967 without `patient_id`. Its collisions grow with the network and were not measured at 42M, so the limit is 0.025, where that sample gains nothing |
| a letter sketch without middle names | count error 1.16% to 1.10%, but recall 0.990 to 0.982. Rejected |
