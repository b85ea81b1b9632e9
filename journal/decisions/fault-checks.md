# Fault checks without a second evaluation

## The problem

[The second evaluation](../bugs/aggregators/fault-inside-a-circuit.md) doubled every byte and round. `CircuitBenchmark`, on 100 standard
queries and 18M persons, gave 182 MB from each party and 431 rounds, against 91 MB and 216 for one unchecked evaluation. It also missed a
fault that changed both evaluations equally.

## Options

| option | verdict |
|---|---|
| a syndrome of recomputed products alone | A corrupt operand enters the product and its recomputation equally. A prototype missed 3,460 of 7,115 faults that changed an output |
| row digests, operand checks and a comparison between holders | Chosen for circuits. The prototype missed none of those 7,115 |
| local replay | Chosen for steps with one holder. It needs no design for each protocol, but it repeats a persistent fault exactly, and the one fault seen in production was a miscompilation |
| known-answer tests | Alone they miss every transient fault. Chosen beside the replay, for the faults that it repeats |
| a second evaluation of a sample of the lanes | A tally's fixed costs, which grow with its cells, would double, and so would its rounds |
| a parity row | Chosen for the extraction, which is linear in its rows and too costly to replay |

The known answers are transcripts that a worker records at its start, in the interpreter. Constants in the source would also cover a fault that is
present from the start, but every change of a protocol would change them.

All checks end in one syndrome and one zero test of two rounds. Comparing digests directly between two holders takes one round, but after a fault
the difference can be a function of the share that the receiver lacks. Sending keyed tags to the third party takes one round too, but then the two
holders do not learn the result, and would go on to open a value.

The digests follow the compiled program, so a changed instruction would pass them. The second evaluation had caught that by its fresh masks. A hash of the
program is therefore checked after each run.

## Injected faults

`FaultInjectionTest` loads a second copy of the classes, in which every method of `mpc` passes its array arguments to an injector on return. A trial
picks one argument of one method, at one party, and runs one of seven queries, one of them a Newton step, on one of six routes. A transient fault never
hits a replay, which would flatter the checks. The same test ran against release 0.3.0. Each cell has 1,260 trials.

| fault | two evaluations: wrong, detected | first self-tests | stronger self-tests |
|---|---|---|---|
| one bit in one call | 0, 320 | 0, 576 | 1, 586 |
| a random word in one call, and in 1% of the others | 2, 688 | 0, 840 | 0, 901 |
| the first word of every call, by an error that depends on its value | 7, 764 | 2, 859 | 1, 900 |
| the same bit of every call | 14, 658 | 8, 855 | 1, 868 |

The other trials gave the right output, except for 6 with two evaluations and 11 in the last column, in which the parties stalled. The permutation was not part of the trials.
Standby columns use only the circuits' checks. The last column also has a second bucket, with packed lanes. The checks have more methods than release 0.3.0, and detect faults that would have had no effect.

The first self-tests were too weak. Their ring had 12 bits, so a fault in a higher bit of an element had no effect, and their chains of adders had an even
number of rows, so an equal error in each cancelled.
The miss of one bit changed a ring width in the dealer's compiled tally, which the replay then read too. The parties now compare a hash of the tally's parameters, and the first 182 trials, which had included it, then gave no wrong output; the whole series was not run again.
The two other misses repeat in the replay and have no effect at the self-tests' sizes (`PackedValues.gatherValues`, `CarryLevels.addTile`). They are the known issue.

## Cost

The checks send under 0.01 MB and take 8 rounds. The aim for their processor time was 5% of a whole query's, and it is missed. On the same 100 queries, one run each on a machine with a load of 50 to 100,
the circuits took 1.64 core-s unchecked, 3.22 with two evaluations, and 2.26 with the checks. The circuits are about a fifth of a query's time, so the checks are about 8% of it, by calculation.

| check | share of the circuits' profile |
|---|---|
| the shuffle's replay and digests | 14% |
| the tally's replay and digests | 7% |
| digests of gates | 5%, without those inside the product's loop |
| the extraction's digests, which also bring its rows into the cache | 5% |
| self-tests | 3%; 5% before a batch ran only those of its own protocols |
| other replays | 1% |

The shuffle's replay is what stands in the way. The XOR of all lanes is invariant under its permutations and costs almost nothing, but has only as many bits as a lane. A table of three rows would
miss one random word in eight, and a parity row one in two, so both are weaker than the second evaluation was. That check could serve tables of 32 rows or more, beside the replay for the others.
[Digests that survive a transposition](worker-kernels.md#the-shuffle) have since replaced that replay.

## A sort's openings

A sort opened its shuffled positions before its replay. Without a fault they are a uniform permutation. After one, a repeated or missing position can show a count of smaller keys.

| option | verdict |
|---|---|
| test the sum of a block's positions on shares | It takes the same two rounds, and misses errors that cancel |
| a replay for each pass | The state between two passes would need digests, and every caller would have to leave its own replay |
| **the replay runs as a coroutine, and catches up at each opening** | Chosen. A protocol adds one call, and both runs keep their own state. It costs two rounds for each opening, and a thread for each tally with a sort |

The fault injector now follows a party onto that thread, so a persistent fault still repeats in the replay. 960 trials gave no wrong output and no stall; 496 were detected and the others had no effect:

```sh
-Druvale.faultCount=240 -Druvale.faultSites='(RingProducts|SortedSums|KeySums|RadixPass|BlockShuffle|Ring.*|SortParty|SplitColumn).*'
```
