# Start-up time of commands and nodes

A CLI query should take well under a second, and took over 3 core-s before it had an answer. A
node took 9 to 19 core-s to become ready. All figures are CPU time on an oversubscribed 32-core
machine, one run each, so only large differences count.

## Commands

`ruvale query` for a stored result loads about 7,000 classes, mostly TLS, the HTTP client, Jackson
and picocli, and runs each once.

| option | core-s |
|---|---|
| none | 4.5 |
| one static class data archive for all roles and commands | 3.3 |
| that archive, and only the C1 compiler | 2.4 |
| C1, and an AOT cache trained on this command | 2.0 |
| **C1, and a dynamic archive written by the command's first run** | 2.4 |

The AOT cache needs a second JVM and 12 core-s to build, and prints to standard output, where
`--json` promises only JSON. The dynamic archive costs 3 core-s once. The launcher writes it under
a temporary name and renames it, because `-XX:+AutoCreateSharedArchive` rewrites the file in place
while other commands may have it mapped. picocli's classes stay outside either archive, since their
class file version is too old. For that reason `Main` builds only the subcommand that was named.

On an idle machine a query still took 1.44 s, and its last class was loaded 0.3 s before the process
ended. An exiting JVM waits that long for threads in native code, and the HTTP client's selector is
one. A shutdown hook that closes the client, and two compiler threads instead of a dozen, gave 1.0 s
(0.95 to 1.16 against 1.44 to 1.51, three alternating runs). The thread count alone gave about 0.03 s,
within the noise, and an AOT cache with it another 0.15 s. What is left is spread over picocli (0.25 s),
Jackson (0.1 s) and TLS (0.4 s).

## Nodes

The guess was that class loading dominates here too. It does not: a static archive of the 18,000
entries that any role loads saved about 10% (site 12.6 to 11.3 core-s, control 23.0 to 20.8, and a
linker got slower), and costs 25 core-s for each build and a training run of a whole cluster. The
two compilers' threads took a third of the time. Nodes use no archive.

## On two cores

With all 52 nodes launched at once, the demo had not started after 7 minutes, at a load average of 300.
Control members got a fiftieth of the machine each, missed each other's surveys, and every other node
retried its handshakes. Launching at most five JVMs at a time, with a 3 s election timeout, started
them in 11.5 minutes. That is no demo, so below 8 cores it uses 3 sites and 24 nodes: 3.5 minutes to
start, and 10 minutes in all. A quarter of the persons saved only 2 minutes and suppressed the heart
failure cells, so the population stays at 200,000.
