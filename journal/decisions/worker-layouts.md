# Layouts on the workers' disks, and three replicas

## Problem

A worker read its slices from the shufflers and kept them only in memory. With the shufflers'
organization down, queries stopped after a worker's restart, or once a triple had to index the tasks of
a lost one. A site with the documented two replicas refused additions and withdrawals while one was down.

## Layouts

| option | verdict |
|---|---|
| every worker stores all files | Its disk and its download grow with the network |
| a worker stores the byte ranges that it has read | A range has no digest, and the ranges of a lost triple's tasks are at one other worker at most |
| **whole files at two homes in each operator, which serve ranges to the others** | Chosen. A file is verified by its name, and the shufflers' protocol and client are reused as they are |

A home stores a file at its first read, so it downloads nothing twice. A segment has at most 64M slots, which bounds
what one file adds to a worker, but a layout of few large segments is spread unevenly.

Only the shufflers' answers decide that a layout is lost. Otherwise one dead worker would keep a paid query
of a lost epoch open for good.

## Three replicas

Nothing in the replication needed a change: a batch is sent to all peers and is committed after the first copy, and the history check
needs any one peer. No test had a third replica. `StandbySharesTest` now adds and withdraws records with one replica down, and with
one down while another starts on an empty disk, and then queries the replaced replica alone.

A real network names its hosts, so there is no count to default. `organization prepare` refuses a new site with fewer than three, unless it gets
`--allow-two-replicas`. A local cluster keeps two, since its replicas share one machine.
