# The duration of `scripts/test`

## Problem

A run must take under 20 minutes on 32 cores. Three runs took 21 to 23 minutes, and a fourth 18 min 28 s, with other
builds on the machine:

| phase of the fourth run | seconds |
|---|---|
| installing the tools; linting scripts and clients | 44 |
| compilation and unit tests | 323 |
| integration module: 32 classes in 5 forks | 741 |

The gains below are computed, by assigning that run's class durations to the first free fork. For the observed order,
this gives the observed 726 s. It ignores that concurrent classes slow each other, so the gains are upper bounds.

## Unit tests

Maven compiles a module only after the tests of its dependencies. Four modules are on that critical path, and each ran
its classes in one JVM. The integration tests' fork count now applies to every module.

| module | 1 fork, s | 5 forks, s |
|---|---|---|
| `query` | 58 | 36 |
| `circuit` | 95 | 55 |
| `site` | 24 | 13 |
| `verification` | 49 | 22 |

## The order of the integration classes

Surefire's default is the order of the directory listing, which depends on the file system. The longest class,
`StudiesTest` (214 s), started 28th, and three forks were idle for the last 77 s.

| order | seconds |
|---|---|
| random: median, 95th percentile and maximum of 2,000 | 724, 783, 819 |
| alphabetical | 722 |
| reverse alphabetical (chosen) | 695 |
| longest first | 672 |

Reverse alphabetical order is good only because of today's names, but it is the same on every machine. Longest first
would need a committed file of durations, for 23 s.

## Not tried

The processors were 4 to 23% idle while five classes ran. A sixth fork, or unit tests beside the clusters, could gain
little, and would risk timeouts.

## Concurrent jobs instead of Maven's reactor

With 44 integration classes the run took 23 to 27 minutes, it was the only one, and it stopped at the first failed module. Maven tests a
module only after the tests of its dependencies, so the Monte Carlo tests of the query library, and Error Prone, were on the critical path.

| option | why not, or why |
|---|---|
| `--fail-at-end` | It still skips every module that depends on a failed one, and that includes `integration`. |
| `-Dmaven.test.failure.ignore`, and reading the reports | It keeps the reactor's order. |
| one Maven process for each module | Without `install`, each must run the compile phases of its dependencies, concurrently in the same `target` directories. |
| Compile once, write each module's class path, and run JUnit's console launcher (chosen) | One queue can then have all modules' classes, in any order. The test JVM's options are now in both `scripts/test-job` and the root pom. |

A module's job excludes exactly the classes that the script found a tag in, by name. Excluding them by tag would silently drop
a class whose tag the script's search misses. A job counts as passed only if it records that itself.

Measured on 32 cores at a load average of 50 to 140, so the wall times are upper bounds:

| job | wall, s | core-s |
|---|---|---|
| `scripts/test --fast --cores 20`, before the slowest of its classes were tagged | 341 | 3,100 |
| `TimeToEventCoverageTest`, `CoverageTest`, `StudyDifferencesTest` | 337, 323, 394 | 540, 520, 330 |
| `ConfoundingTest`, `RandomDesignTest` | 204, 104 | 160, 120 |
| `ResearcherClientsTest`, `ConsoleTest`, `DistributionTest` | 289, 396, 337 | 1,290, 1,590, 1,490 |

So these five statistical classes together cost about as much as one large cluster class, and now run at low priority beside the clusters.
The clusters' processor time is the limit of the full run, and this change does not lower it.

**The first full run took over 35 minutes, against a limit of 30.** It had 45 cluster classes, on an otherwise idle machine of 32 cores.

| phase | seconds |
|---|---|
| the modules' tests, but for `circuit` | 130 |
| `circuit`; Error Prone, for which the clusters waited | 270; 316 |
| the clusters, five at a time | about 1,800 |
| the longest: `EpochScheduleTest`, `StudiesTest`, `ConsoleTest`, `EpochFailoverTest` | 747, 564, 452, 427 |

Two samples of the cluster phase had 23% and 1% idle processors. In a third, of 12 s, the JIT compilers had a third of the threads' time.
Error Prone now runs beside the clusters; that was not timed. Not tried:
sharing one cluster between classes. Giving Error Prone the optimizing compiler gained nothing.

The order no longer depends on class names: classes tagged `long` start first, and the others by the size of their source.

**What failed.** With `--quiet`, Maven printed "warnings found and -Werror specified" without the warnings.

## JVM options for the tests' nodes

Core-s of `SmokeTest` with its nodes, one run each on a busy machine. None was adopted.

| option | core-s | without it | why not |
|---|---|---|---|
| `-XX:ActiveProcessorCount=4` | 426 | 429 | no gain |
| that, and only the first compiler | 295 | 429 | It took longer, and no cluster test would run optimized code, in which two miscompilations were found |
| thresholds of the optimizing compiler 10 to 20 times as high, on a later commit | 331 | 348 | within the noise |

The next full run took 28 minutes, on commit ecb0ba93. Error Prone ran beside the clusters, and [the nodes poll less](fixed-costs.md).
