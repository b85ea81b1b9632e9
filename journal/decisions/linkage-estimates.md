# Estimating linkage error without labels

## Problem

`estimated_recall` summed the probabilities of rejected merges, so it missed every pair that shares no
block: it was 0.995 where the recall was 0.51.

## Design

| signal | what it shows |
|---|---|
| probabilities of rejected merges | pairs that the model lost |
| partners of records with a missing field, against those of complete ones | pairs lost to missing values |
| merges with several errors that only one block found; records with one partner | near misses of blocking |
| odds of one error among pairs with a rare name, taken as independent | pairs with several errors, where no block tolerates two |

The weights were fitted on the public sets and generated data; the runs of that fit were not kept.
Chao's estimator on single-block pairs was the first form of the third signal.
The last signal fails where exact duplicates were removed, so small networks drop it above odds of 1.5.

Each cluster counts as at most 24 records. Without that cap, one patient with 2,000 of 6,700 records gave an
estimated person-count error of 6.6%, and a false alarm.

## Results

Names, birth date and city only, with a further typo in each of the first three at the given rate:

| persons, typo rate | `expected_people` | recall | estimate |
|---|---|---|---|
| 500, 0.8 | default | 0.763 | 0.812 |
| 5,000, 0.4 | default | 0.899 | 0.914 |
| 5,000, 0.8 | default | 0.666 | 0.695 |
| 70,000, 0.1 | 70,000 | 0.859 | 0.927 |
| 70,000, 0.4 | 70,000 | 0.710 | 0.754 |
| 70,000, 0.1 | default | 0.349 | 0.906 |
| 70,000, 0.4 | default | 0.249 | 0.729 |

Three rows miss the target of 0.05. In each, the estimated person-count error is above the alarm's 5%.
The estimate needs near misses: without the passes for several errors, the third row was 0.427 against 0.605.

## Large networks without addresses

The true recall of 0.35 was mostly one patient: 1,000 records, 57% of all pairs, and a new surname every hundred
records. With each person capped at 24 records, as the estimator counts, it was 0.80, and the estimate still 0.10 too high.
Over 27 settings, the missed pairs were 1.4 to 2.4 times the estimate wherever no pair had a street or a patient
number, and about right elsewhere. Two causes:

- An error is found only beside a rare name, so the error odds are too low. The recall is now raised to the power 1.5.
- Under a high `expected_people`, no block lacks the surname, so a change of surname is never seen: merges across
  one gave 0.5% of the pairs, against 3.5%. Twice the shortfall from 4% now counts as missed.

Both are weighted by the square of the share of such pairs, and apply above 150,000 rows. A constant factor of 1.7 for all
large networks fitted nearly as well, but would have raised a false warning with `patient_id`.

| persons, seed, typo rate | `expected_people` | capped recall | estimate before | now |
|---|---|---|---|---|
| 70,000, 3, 0.1 | default; 70,000 | 0.801; 0.897 | 0.906; 0.927 | 0.810; 0.890 |
| 70,000, 3, 0.4 | default; 70,000 | 0.579; 0.690 | 0.728; 0.753 | 0.588; 0.652 |
| 70,000, 3, 0.8 | default; 70,000 | 0.251; 0.314 | 0.441; 0.447 | 0.293; 0.299 |
| 120,000, 21, 0.05 | default; 120,000 | 0.829; 0.898 | | 0.825; 0.877 |
| 120,000, 21, 0.25 | default; 120,000 | 0.694; 0.789 | | 0.715; 0.750 |
| 120,000, 21, 0.6 | default; 120,000 | 0.409; 0.495 | | 0.399; 0.444 |
| 500,000, 22, 0.2 | default | 0.686 | | 0.725 |

The constants were fitted on seed 3; the other seeds are held out, and share its generator. One row misses 0.05, by 0.001.
Against all pairs, without the cap, the estimate under the default is up to 0.14 too high on those seeds.

## What the released estimates disclose

They are functions of the encodings alone. One person moves them by at most about 276 of the linked pairs, which is visible
in a network of a few thousand records. Laplace noise of that scale would make them useless there, and the fitted
model gives no rigorous sensitivity, so they stay outside the budget. The practical channel was the alarm: it samples again
after 0.2% of the records, which can be one person's, and each new rounding could be averaged. Released values now stay
until 5% have changed or the alarm flips.
