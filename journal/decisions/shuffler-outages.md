# Epochs without one organization

**Problem.** All shufflers were at one organization, whose outage stopped acknowledgements and epochs. An epoch that one shuffler published alone had one copy. After a loss of linkage state no epoch
appeared while any site was down, which is 18% of the time with 200 sites at 99.9%.

## Shufflers at several organizations

The only shared secret was the key that orders a mix, derived from the organization's key.

| option | why or why not |
|---|---|
| a network-wide key, wrapped for each organization in control | One more key to distribute and rotate, and a backup of control plus one organization's key opens it |
| the plan's nonce alone | Control and its backups would know every permutation |
| **the lease holder derives a seed from its organization's key, and sends it with each task** | No shared key. A successor at another organization sends the same records in each mix in another order, as a repeated uniform shuffle already does; linkers discard the diverged mixes |

The second owner of a file is the first shuffler of another organization in the rendezvous order. With one organization the order is unchanged, so an upgrade moves no file.

## The second copy

Waiting for a second shuffler would let one failure of two stop epochs and withdrawals. A worker may see layouts anyway, and stores them, so its disk counts. The lease holder asks all shufflers which files they have, and
has a worker store each file with one copy. A shuffler fetches a lost file back from the workers, or else the copy would serve only that worker's operator.
The ledger of serials does not go to workers, since it has record tokens. Its loss costs a relink, and no answer.

## A relink without a site

| option | why or why not |
|---|---|
| keep the down site's old links, and relink the others | Its records could join no new ones, so clusters would depend on history |
| keep the mixes, and replay them | A repeated mix shows nothing new, but they are per generation and in mix order, so no part can be pulled again or erased alone |
| **keep the acknowledged batches' ciphertext files after their publication** | They exist already, on two shufflers, and any one can be pulled again. It costs 600 bytes a row in all, which a scheduled load needs anyway |

The files have the published key and salt. So this relink is used only if a site is down, and never where the linkers could then single out records: for an exclusion, or for the batches of a restore. Those still need the other sites.
A file that is pulled again lacks the records that were withdrawn or corrected since, and each is pulled again after 30 days. That costs a thirtieth of a load's encoding each day.
With an epoch interval of 0 nothing is kept, so local loads are as fast as before.

The two tests that were expected to fail ran without control or workers, where neither fix exists. They are now cluster tests of the same names.
