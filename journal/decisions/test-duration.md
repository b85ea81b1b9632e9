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
