# Party links

## Problem

Each AND gate sends one bit on each of three links, so a query's CPU is mostly what it costs to move
bytes. The first design multiplexed all batches over eight `SSLSocket` connections for each peer,
with a reader thread for each connection. In a profile of 60 readmission queries on 4.2M records
(async-profiler, two workers), the links took 24% of the samples: about 3.2 ns for each byte, summed
over sender and receiver. The circuit's own kernels took less.

All figures here are CPU time on a 32-thread AMD EPYC machine whose load average was 50 to 170, so
they are high by a common factor. Compare them only within a table.

## Roofline

| part, for each byte | JDK | BoringSSL |
|---|---|---|
| encrypt 64 KB in memory with an `SSLEngine` | 0.27 ns | 0.22 ns |
| decrypt it | 0.52 ns | 0.26 ns |
| the same two during the first 650 MB, before the JIT | 1.61 ns | 0.83 ns |

| TCP on loopback, request and reply | 4 KB | 16 KB | 64 KB | 256 KB |
|---|---|---|---|---|
| send and receive, for each message | 10.9 µs | 11.4 µs | 21.7 µs | 64.5 µs |

So a byte cannot cost much less than 0.7 ns, and a round costs at least as much as 16 KB of payload.
That second figure led to fewer rounds in the tally, and to joining the batches of cheap plans.

## Changes

| change | gain by itself |
|---|---|
| one connection for each lane and direction, read by the computing thread, with BoringSSL | link samples for the same 60 queries: 2,383 to 1,626 (-32%). Frames, inboxes, the buffer pool and one wake-up for each message are gone |
| messages of 63 KB instead of 64 KB | streaming on loopback, three runs: 0.31, 0.33, 0.25 to 0.19, 0.17, 0.18 ns a byte |

A 64 KB message is 65,624 bytes with its TLS overhead, and the loopback segment holds 65,483. Every
write therefore made a second packet of 141 bytes, which the receiver had to wait for. Messages of
126 KB and 252 KB were no better than 63 KB (0.16 to 0.22 ns).

Before that second change, a profile at 42M records split the links' 1.9 ns a byte into about 0.95 ns
in the kernel, 0.5 ns in BoringSSL (a third of it copying), and copies and calls in Java.

## Options that were not taken

- **No encryption of masked shares.** One message is uniformly random, but the XOR of the three
  parties' messages is the gate's value.
- **AES-GCM over whole messages, with a key exported from TLS.** It would save perhaps 0.3 ns a byte,
  at the price of a record layer of our own. Not built.
- **Reusing a connection as soon as its sender has finished.** Two lanes can then each wait behind
  the other on different links. The receiver now acknowledges a lane with its byte count, which also
  keeps unread bytes out of the next lane.

## Failures

- The first handshake loop followed `getHandshakeStatus()`. After a delegated task, netty's BoringSSL
  engine reports `NEED_UNWRAP` although it must send first, and both sides waited until the timeout.
  The loop now wraps in every step.
- A worker that aborts closes its lanes, and the peer can see the closed socket before the abort signal.
  It would then blame a healthy worker for a dead site. A lane that fails now waits 0.5 s for a cause.
- BoringSSL does not update keys by itself, so a connection is replaced after 32 GB.
