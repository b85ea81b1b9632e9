# The main job on separate machines

## The question

Leased tasks, one evaluation and parity descent have run only on one machine, where a round costs microseconds and the CPU is the limit.
Between operators with 1 Gbit/s and 20 ms, do rounds, bytes or coordination set the wait, how far is it from the limit, and what happens when a
worker is lost or slowed? One machine cannot answer that at 42M records: its nodes already need all 32 cores, so shaped links there would measure the CPU.

The smallest cluster that answers it is that of the target: six 8-core workers, and eight machines for the other roles and the client.
