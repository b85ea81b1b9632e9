# Comparison with a general engine

## Problem

The CPU target is twice the records for each core-second of the fastest general engine, HPMPC. A
published figure comes from another circuit and another machine, so the same job was written for it.

## The job

18M persons with 42M records, in buckets of 1, 2, 3, 4, 6 and 14 records. A record has 32 shared bits:
three flags, two 12-bit dates, a diagnosis and an age band. The circuit selects the first index record,
tests every record against the two windows, decodes the 15 groups that can be non-empty, and counts
persons and events with full adders. Its sums equalled scalar code at a tenth of the size. The sockets
were changed to set `TCP_NODELAY`.

Every simplification favours the peer: no nulls, no permutation into person order, no padding for
large persons, no noise or threshold, and the last partial sums are opened.

## Runs

Three each, on the idle machine of the final benchmark; core-s of all three parties.

| | default `malloc` | huge pages, no trimming |
|---|---|---|
| sharing the input only | 3.7-4.0 | 1.6-1.7 |
| the whole job | 13.5-14.3 | 10.2-10.3 |
| records sorted by date beforehand | 12.4-13.1 | 8.9-9.2 |

With the default allocator more than half of the peer's time was in the kernel, which would have
flattered Ruvale by a third; the manual reports the tuned runs, with the input sharing apart. The
sorted variant gives the peer part of what Ruvale's cached matrices give it. Ruvale's 3.0 core-s
include sites, control and gateways, and are 2.9 times less than the peer's, or 2.5 times less than the
sorted variant's. The advantage is the caching and the histogram protocol, not faster gates: before its
matrices are cached, Ruvale sends 387 MB to the peer's 447. MP-SPDZ was not run.

## Separate machines

The first bursts on four triples gave 1.1 queries/s, not four times one triple's 0.7. One triple was
still building a matrix over a saturated link, for minutes, and meanwhile sent 235 MB a query instead
of 130. The gateway had dealt it a quarter of the burst at once. Under sustained arrivals the weights
balance, and the ratio was 4.0, while two triples gave only 1.4: the tunnels' speeds differed by a
factor of two, so none of these ratios is precise. A shared queue that idle triples pull from would
fix the burst; it was not built. The oracle then ran out of memory under its limit of a sixth of a
32 GB machine, which left those answers unchecked. Its limit is now half of a small machine's memory.
