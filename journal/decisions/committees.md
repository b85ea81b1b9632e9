# Any three of four operators

[The manual](../../docs/design/committees.md) has the design and the privacy argument.

## Problem

While one aggregator operator was down, no query was answered, and an operator could never be replaced: its secret was a third of all noise.
A rerun must repeat its noise, so any replacement had to keep that noise, while every operator still lacks a part of it.

## Noise keys

| option | why it lost |
|---|---|
| Four keys, of which operator j lacks key j. This was the plan | A network of three that adds a fourth would get other noise for its paid queries, unless the fourth stream is zero, and then the new operator has all the others. It needs key generations in the epochs, and the old generation still needs the old three operators |
| A stand-in takes the two streams of the absent operator for one query | After standing in for two operators it has all three streams |
| **Three keys, and a permanent share index for each operator** | Chosen. Any two different indexes hold all keys, so nothing changes when operators do. It costs one masked message where two members have one index |

The keys used to cross the links for each query. They now move once, through control, which also saves a round in each sampler.

A wrong guess: that retiring an operator leaves every key with two holders. A test that replaced random operators found a network with the indexes 1, 2, 2, in which
the loss of the first would have lost key 0 for good. An option that names the replaced operator at admission was written and dropped, since it cannot help a network that already has four.
The two operators with one index now each hold a XOR part of the key that they lack.

Standby shares could have used the same indexes. They use four shares instead, because the masked message would cost about three times a code match's own bytes.

## Choosing a committee

| option | outcome |
|---|---|
| All four committees share the load | Not built: three sets of caches on each worker, and every matrix built four times |
| Return to the first committee when its operator is back | Not built: a second cold switch, and one for each further outage of the same operator |
| **Stay until a member fails; gateways follow the highest term** | Chosen |

## Cold caches

`bench` on 4M persons and 9.3M records at four sites, with two workers for each of four operators, on one 32-core machine whose load average was 60 to 130 from other work. So the waits are
upper bounds and differ widely between runs; the bytes are reliable. No query was refused, and all 631 answers of the runs below were checked against the oracle.

The first run had no spare caches. At 1 query/s the longest of 45 waits was 4.2 s with an operator paused, and 1.5 s with one killed. The 4.2 s were a burst of six at the switch: 1 s of
detection, and then 3 s in which they waited for each other's columns, 60 to 110 MB each. At 42M records and 1 Gbit/s, that chain would take over 10 s, by calculation.

So spare committees now cache the wide columns. Each cell is a phase of 12 queries in 6 s, with a burst of six one second after an operator is paused: the longest wait, and the MB that an operator sent for a query.

| spare caches | no fault | c paused | a paused | b paused |
|---|---|---|---|---|
| filled | 0.65 s, 25 MB | 3.0 s, 31 MB | 1.8 s, 28 MB | 1.6 s, 33 MB |
| not filled, by `slice_cache_percent: 23` | 1.3 s, 43 MB | 2.2 s, 33 MB | 6.6 s, 56 MB | 2.5 s, 39 MB |

That is one run of each, with different queries and cache sizes, so it does not establish the gain. In the second run, the phase after the first switch had a median of 12 s at 2 queries/s, against 0.5 s in the first;
the machine's load rose at that time, and the cause was not isolated. In `CommitteeTest`, a fill leaves under a quarter of a query's uncached bytes.

Fills are not free: 13 of the first 168 queries started some, and the sites sent 24 MB for a query instead of 11 in the first measured phase.

Not tried: the two surviving operators hold all three shares of each cached plane and matrix, and could replicate them to the newcomer without the sites. That needs no spare memory, but sends 2/3 of a bit for each bit at the switch.

Not measured: 42M records, separate machines, and slow links.
