# JVM options

## One source

The launcher gave a production node four options, and a local cluster gave it about twenty, so the
published figures described no production node. The workaround below stood in four files.

| option | result |
|---|---|
| the launcher chooses by role, in shell | not built: it would parse `node.yaml` and the network description, and repeat the Java table |
| the node starts a child JVM | not built: a second process stays for signals and systemd to handle |
| **a short-lived JVM prints the options, and the launcher executes the node with them** | one table in `JvmOptions`; about 1 s more for each start |

The options that every JVM needs are one argument file, which the launcher, the tests and `JvmOptions`
read. A heap limit follows from the memory and from the nodes with the same host, so one rule gives a
worker 60% of its own machine, and about the 5.6 GB that it had in a local cluster on 125 GB.

## The miscompilation

[standby-shares.md](standby-shares.md#a-compiler-bug-gave-wrong-answers) blamed the inlining of
`Unsafe.copyMemory`. That was one instance. The cause is C2's loop unswitching in JDK 25.0.3, which can
hoist the conversion of an array reference to a raw address above a safepoint. An independently written
reproducer, one run each:

| access in the loop | no option | `dontinline` of `copyMemory` | `-XX:-LoopUnswitching` |
|---|---|---|---|
| bulk `get` of a `LongBuffer` view | 63 of 63 wrong | right | right |
| `Unsafe.getLong` on heap and native bases | crash | 63 of 63 wrong | right |

Its four other kinds of access were right under all three. Libraries use `Unsafe` too, so the
optimization is off in every JVM, and a node reads the flag at its start.

`CircuitBenchmark` for 18M persons on an idle 32-thread AMD EPYC; three alternating JVMs for each option,
with three warm runs each. Core-s, median and range:

| query | `dontinline` | `-XX:-LoopUnswitching` |
|---|---|---|
| count | 0.12 (0.08-0.16) | 0.10 (0.08-0.13) |
| readmission | 0.50 (0.45-0.60) | 0.61 (0.48-0.73) |
| linear regression | 3.66 (3.49-4.21) | 3.71 (3.52-4.42) |

The readmission circuit costs about a fifth more, with overlapping ranges. The other two do not change.

## A second miscompilation

JDK 25.0.3 also miscompiles `Long.rotateLeft(words[i], i)` when C2 vectorizes the loop over `i`, with AVX-512 and with AVX2. 99% of a million calls of such a loop were wrong.
`-XX:-UseSuperWord` avoids it, but many loops need that optimization. The distance must be the loop's index: a constant, an invariant, an array element, two shifts and `Integer.rotateLeft` were right.

A new digest of the shuffle had such a loop, and its check failed at once. No released code has one. The digest now rotates its accumulator by 1, and `ShuffleCompactionTest` runs it until it is compiled.

## Inlining in workers

In the second 125 queries after a start, the compilers took 22% of a worker's time. [One run of the circuits](fixed-costs.md#what-did-not-work) had suggested that the sites' inlining limits cost 9% for good.
The second and third operator do the same work, so this time they got different options in one cluster of 14M records. Core-s of an operator's two workers, on a machine with a load of 30 to 60:

| | defaults: C2; the rest without collector and C1 | `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` |
|---|---|---|
| start and warm-up | 30.7; 41.4 | 18.8; 41.1 |
| the first 125 queries | 30.6; 68.8 | 15.5; 68.3 |
| the next 125 | 14.6; 54.7 | 7.8; 54.5 |

So the limits cost nothing measurable, and save the six workers 0.36 and then 0.16 core-s a query. The Vector API forces its own inlining, whatever the limits.
In a second run, at a load of over 100, limits of 50 and 500 saved another third of C2's time, and the rest was 0 and 5% slower. Four times the thresholds of C2 saved as much,
and the rest was about 6% slower, by its ratio to another operator. Neither was kept, since a worker runs for weeks.
