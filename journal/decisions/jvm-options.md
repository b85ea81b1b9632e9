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
