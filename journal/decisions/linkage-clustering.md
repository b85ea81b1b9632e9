# Clustering

## Problem

Connected components chain twins and namesakes through records that lack the one field that tells
them apart. Incremental linkage also needs clusters that depend only on one small component of the
match graph, whatever the order of batches.

## Design

Greedy agglomeration on the best agreement of each field between two clusters. A missing value is the
lowest level, so one pair that shows a conflict outweighs any number that show nothing. Rejected
pairs therefore stay in the graph as evidence. The graph's edges come from the default model, so a
refit changes no component.

## Which pairs are edges

42M records, seed 101, without `patient_id`:

| lowest score of an edge | largest component | recall if each component were one person |
|---|---|---|
| -12 bits | 205,253 records | 0.9738 |
| -7 bits, under a prior 1 bit higher | 1,095 records | 0.9724 |

The graph percolates between the two, and one changed record would then cost a relink of the giant
component. Small networks keep -9 bits, because their fit moves scores further.

## Cluster sizes

A woman who changes surname and moves leaves two clusters that agree only in given name and birth
date. Between single records, 24 of 25 such edges join strangers. But record counts follow a power
law, so two lookalikes with 30 records each are rare. The weight grows with the harmonic size
ab / (a + b). On the sample of [linkage-blocking.md](linkage-blocking.md):

| weight | precision | recall | F1 |
|---|---|---|---|
| (h / 2)^2.4 | 0.9890 | 0.9614 | 0.9751 |
| (h / 2)^1.6 | 0.9909 | 0.9533 | 0.9717 |
| (h / 5)^5 | 0.9910 | 0.9589 | 0.9747 |
| (h / 7)^6 | 0.9916 | 0.9543 | 0.9726 |

The shipped weight is (h / 5)^5.6. Its exponent follows the fitted share of large clusters. A few
hundred such merges decide about 3 points of pairwise recall, and hardly change the person count,
which is why both are always reported.

A penalty on the product of the sizes trades recall for precision at a nearly constant person count.
Small networks use a weaker one: an exponent of 0.6 instead of 0.3 cost historical_50k, with 10 records
a person, 0.018 of F1.
