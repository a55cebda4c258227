# Barrier fan-out at 1,000 workers

## Problem

With 1,000 workers, 4,000 actors and 32,768 vnodes, the coordinator's share of a checkpoint should be at
most 50 ms at p99. `benchmarks/run-headroom` runs three real coordinators with TLS against lightweight
workers and blob nodes. Each has its own thread and connection and answers at once, with rows in every
vnode and a new offset for each of 32,768 splits. The latency therefore includes the load generator's
1,110 threads on the same machine.

All runs below shared a 32-core machine with other work, one run each. They rank the changes roughly
and no more. `docs/performance.md` has the figure from a quiet machine.

| Version | Load average | p50 / longest, ms |
|---|---|---|
| Flat fan-out at the due time (with a profiler) | 110-140 | 404 / 774 |
| Split indexes, and barriers announced ahead | 70 | 196 / 349 |
| The same, and socket work on six I/O threads | 70 | 92 / 202 |

## What the profile showed

The guess was that the checkpoint command, about 1 MB (computed), would dominate. On the leader's loop it
was 13% of the samples. Socket writes with TLS were 46%, and reads 14%. Most of those writes are not
barriers: every worker has several long polls that return five times a second.

## Changes

- **Barriers announced ahead.** The coordinator sends a barrier 5 ms plus 0.1 ms for each writer before
  it is due, with the remaining delay, and the writer cuts on its own timer. Issuing it early with no delay
  would have been simpler, but would cut rows early and make the measured latency meaningless.
- **Split indexes.** Offsets named their split by id, which cost a string, a hash lookup and a rebuilt
  message for each split on each member. Its gain was not measured apart from the announcement's.
- **I/O threads.** Connections past the first 64 do their socket and TLS work on up to six other threads.
  The state machine stays on one loop. Small clusters avoid the two thread hops.
- **Reconnecting to a restarted member.** Clients connected to all members only when the leader changed.
  A restarted member that then won an election accepted about 130 workers a second, bound by TLS
  handshakes in a cold JVM, and the failover took 11 s. Clients now reconnect every 2 to 4 s.

## Not built

Relays that merge exact actor sets would cut the leader's messages for each checkpoint from 2,000 to a
few dozen. They add a hop, and a failure mode in which one relay silences many healthy workers. Fewer
messages could also come from merging a worker's polls into one, and from holding the replies to reports
until the commit.

## A day of backlog

`run-headroom --workers 120 --actors 400 --vnodes 4096 --backlog 24h` shortens the checkpoint interval
until the blob table is as large as after a day's outage, and then restores it. With 347,880 blobs the
leader's live heap was 377 MiB, about 1 KiB a blob, half of it the nodes' inventories by estimate. The
median checkpoint was 27 ms before and 18 ms after, the difference being warm-up. Three leader kills cost
1.2, 2.8 and 3.2 s; the last two hit restarted members, before clients reconnected to them.
