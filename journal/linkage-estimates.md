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
