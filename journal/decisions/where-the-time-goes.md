# Where the time goes

Until release 0.3.0, a worker had only a timer for each phase, summed over all queries. That gives no slowest 1%, no times across
machines, and cannot tell computing from waiting. [`ruvale bench`](../../docs/reference/benchmark.md#where-the-time-goes) now prints
those tables itself.

## How it is measured

| choice | rejected | why |
|---|---|---|
| Each node keeps its last spans, and the benchmark polls them on the monitoring port | histograms in the metrics | they cannot be joined into one query's times across machines |
| | Flight Recorder or OpenTelemetry | every node would need a recording or an exporter, and the benchmark access to files on other machines or a collector. Not tried |
| A lane reads its thread's CPU clock and run-queue time at its start and end | elapsed time around the link calls | on a saturated machine, that counts waiting for a core as waiting for a peer |
| One link call in eight is timed on the CPU clock | all of them | each reading is a system call, and a query makes tens of thousands of link calls. The cost of either was not measured |
| Rounds are the longest chain of lanes | the sum that the scheduler counts | concurrent batches would count many times |
| Costs are divided by the submitted queries | by the released ones | refusals then raised the cost of a query in an overloaded run. Now they lower it, so read it beside the refusals |

A lane that overlaps several phases, such as the sampling of paddings, counts in the one in which it ends. A killed node loses the
spans of its last 5 s. The kernel's counters are interpolated between polls, 2 s apart in the load and 5 s in a phase.

## How the limits are counted

They are counts for this family of protocols, not proofs, for a mean standard query on 42M records.

| limit | parts |
|---|---|
| 30 MB from each operator | the OR of the marks 3.1; three passes with one-bit selectors 6.8; moving the members once 7.8; 40 gates for each of 2.08M selected slots 10.4; the tally 1.5 |
| 60 rounds | select 5, count and open 4, passes 15, shuffle 4, index 5, window 10, exists 5, tally 2, release 10 |
| 0.35 core-s | growing with the records: links and masks 0.09, scans 0.04, the permutation 0.02, sites 0.04, gates 0.03. Fixed: messages 0.02, RPCs 0.12. The sites' and the gates' parts are guesses |
| 11 µs for a round on one machine | a loopback message with its reader's wake-up |
| 36 µs for each loaded record | inflate 0.4, parse 3, encode 14, ten cipher passes 2, index 21 entries 2, search and cluster 15. Parsing and clustering are guesses |

The least wait is the CPU time spread over all cores, plus the bytes at the links' rate, plus the rounds: 12 ms on 32 cores.
