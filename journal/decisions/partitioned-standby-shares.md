# Partitioned standby shares, for three or four operators

## Problem

With [the first design](standby-shares.md), every worker stored all rows of a site, and every lease evaluated all of them, after a vote of its own triple.
At 420M rows that is 98 GB on each worker, and N leases send N times the bytes. Shares were tied to the positions of three
operators, so a site had to opt out before any change, and its batches waited while one operator was down. A change of the dictionary left the site unprotected.

## Who evaluates

| option | verdict |
|---|---|
| a site's row owner stores and evaluates it | The largest site is a sixth of all rows, on one triple. Owners also change with row counts and failures |
| each first lease evaluates its triple's chunks | A hedge or a retry needs the output of a lease that is late or lost, and leases lack different columns |
| one session for each set of missing columns | No agreement is needed, but leases with different caches evaluate a column twice |
| **one session for each home and attempt, whose leader names batches of columns** | Chosen. Each column of a chunk is evaluated once, and columns that are requested together share their gates |

A column has only two holders, and the leader is not one for the filters. So the followers forward their requests, which costs half a round trip.

Both holders of a column must use the same sharing, in all leases. The gateway therefore decides for the attempt which sites are replaced, and by which triples.
That deleted the vote of each lease, and the direct fetches of sites that had opted in, which had bypassed the row owners even while they were online.
The price is that a worker's fault during a site's outage restarts the attempt.

## Four operators

| option | verdict |
|---|---|
| three shares, and the fourth operator duplicates one operator's | Needs no site when operators change. But a committee with both must reshare every input plane, which is more than the circuit itself sends, and does so for good after a retirement. A retired operator's shares stay valid |
| the operators derive a fourth share | A seed that they could derive from the existing ones is known to the new operator, which gets those. So it needs a new protocol between them |
| **the site deals one share for each operator, and deals again when they change** | Chosen. No communication in any committee, and each sharing is independent. A site that is offline through an addition and a retirement is unprotected |

The register keeps the previous sharing until the new one is durable. The same mechanism covers new columns and new code limits.

## Code matching

An uncached `has_code` was 90% of the bytes, as each row has 24 slots for 1.9 codes.

| option | bits for `I50`; for `I50.9` | planes a row | verdict |
|---|---|---|---|
| before | 143; 287 | 2,801 | |
| 4 slots for all rows, 20 more for an eighth of them, and a routing network | about 55; 95 | about 1,100 | Not built. It is the only one that also shrinks the shares. But the eighth is either a size that depends on records, or a bound that a sorted export exceeds |
| a bitmap of all three-character categories | 0; 287 | 5,661 | Not built. A third of the standard code sets are longer codes |
| a polynomial whose roots are the row's prefixes | 15; 20 | 384 or more for each length | Not built. 3,000 XORs of planes for each prefix, and ranges must be listed |
| a plane for each decimal digit of characters 2 to 4 | 95; 119 | 3,233 | Counted; part of the next |
| **with markers of the first slot that has each prefix** | **49; 73** | 3,521 | Chosen |

At most one marked slot matches a prefix, so the OR over the slots becomes an XOR, and merges with the last character's test into one inner product.
`CodeListCircuitTest` counts the chosen row. Large code sets stay on the trie, which shares more; the compiler estimates both.
The shares grow by 26%, which works against the goal of fewer bytes a row. The partition more than repays it from three triples on, and the site now uploads once for each operator instead of once for each worker.

## Detection

A paused site took 1 to 4 s to count as failed, and its replicas were probed one after the other. With standby shares a false alarm refuses nothing,
so all replicas are probed at once, with a least timeout of 0.4 s. It still grows with a replica's recent delays.

## Measurements

Bits that a party sends for one row, for the narrow columns of 30 generated queries of each class, as the circuit compiler counts them:

| class | without markers | with markers | with all matches cached |
|---|---|---|---|
| `cohort_count` | 832 | 353 | 58 |
| `cohort_rate` | 836 | 362 | 64 |
| `cohort_quantiles` | 877 | 422 | 148 |
| `cohort_regression` | 1,990 | 902 | 61 |

A small cluster: 1.4M records at 5 sites, four triples with `shard_count=4` and heaps of 1 GB. Three sites with 86% of the rows had `standby_always`, and a fourth had standby shares.
The standard mix ran from cold caches. This is one run of each version, on a machine that was overloaded with other work, so trust the bytes and not the seconds. All 99 answers of each run were right.

| | before (`314982e3`) | after |
|---|---|---|
| first 40 queries: MB that an operator sends for one; the largest | 218; 1,770 | 43; 184 |
| the same: core-s of all nodes; rounds of the leases | 10.1; 141 | 8.1; 128 |
| next 20 queries: MB; core-s | 241; 7.5 | 26; 3.1 |
| the fourth site paused at 1 query/s: MB; the slowest of 24 queries | 340; 6.5 s | 35; 0.81 s, of which 0.57 s were detection |
| standby shares on a worker's disk | 308 MB each | 115 to 271 MB |
| chunks that the sites served | 264 | 66 |
| the load: core-s of the sites; of the workers | 230; 119 | 220; 122 |

In the first phase of the old version, four nodes did not answer the benchmark's request for metrics, so its figures are low. By the counts above the markers gain 2.3 times, which leaves 2 to 4 times for the single evaluation.
The rounds of a home's session are not traced, and neither were those of the old evaluation.

## What stands in the way

The goal is a p99 within twice the usual with three sites down. It was not measured at full size, and the bytes speak against it on slow links.
The rest of a query sent about 35 bits for each row of the network. The standby circuit sent 232 bits for each offline row in the first 40 queries, and about 140 in the next 20.
With a third of the rows offline, that is 3.2 and 2.3 times the usual bytes. A query has about five code sets of 50 to 100 bits each, and 60 bits of date comparisons.
Markers for the whole first character would save another 24 bits for each set, for a quarter more storage. Only fewer slots would gain more.
