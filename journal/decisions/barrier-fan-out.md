# Barrier fan-out at 1,000 workers

## Problem

With 1,000 workers, 4,000 actors and 32,768 vnodes, the coordinator's share of a checkpoint should be at
most 50 ms at p99. `benchmarks/run-headroom` runs three real coordinators with TLS against lightweight
workers and blob nodes. Each has its own thread and connection and answers at once, with rows in every
vnode and a new offset for each of 32,768 splits. The latency therefore includes the load generator's
1,110 threads on the same machine.

All runs below shared a 32-core machine with other work, one run each. They rank the changes roughly
and no more. `docs/performance-headroom.md` has the current figures.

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

## Second pass

A throwaway patch timed four steps on the leader. Medians in ms, one run each, with all processes on
8 cores, where the wait for reports is bound by the CPU that the load generator shares.

| Version | Reports | Build | Raft | Apply | Total | Requests/s |
|---|---|---|---|---|---|---|
| Before, with a profiler, on a disk | 36 | 15 | 21 | 29 | 107 | 16,945 |
| Longer polls (`b971b6c`) and a prepared checkpoint (`ac0008d`); log in memory from here on | 38 | 7 | 16 | 8 | 67 | 7,506 |
| Load generator on ZGC; a fixed heap with 8 MiB regions | 34 | 1.3 | 10 | 7 | 55 | 7,501 |
| Report replies held, eight I/O threads (`4244bc8`); default heap, 4 MiB regions | 30 | 1.6 | 12 | 7 | 53 | 7,586 |

- **Periods that grow with the cluster** (`PollTimeouts`). Alone, in the full-scale shape: 4,740 to 2,008
  requests a second, and 0.37 to 0.22 cores. Later runs show about 1,830. Fixed long periods would have made
  a small job's end and pause a second slower. Merging the polls would have tied heartbeats to the
  writer's loop. Half of what remains is one poll and one report for each lane and checkpoint.
  - When the free space falls, the first writer to poll gets no credit until the others confirm their lower
    limits. So a long poll needs a confirmed grant of 256 MiB.
  - A silence of 1.1 s no longer shows a frozen leader, so the heartbeat's client tells the writer's.
  - The transport pinged after 0.5 to 1 s of silence, which would have replaced each saved poll by a ping.
- **Prepared checkpoint.** Reports are serialized as they arrive, and the leader checks the command while Raft
  replicates it. Any other entry that is applied first discards the result. A columnar command would be about
  half as large, but needs a second validator beside that of external cuts; it was not built.
- **Held replies.** Writes were 62% of the I/O threads' time. The gain, about 4 ms, is near the noise.
- **Deferred tick.** A tick that would fall into a checkpoint waits for the next. Not measured alone.
- **Regions of 4 MiB.** A 1 MB entry was a humongous object. Each marking cycle that it started also
  re-armed the entry barriers of compiled methods, a fifth of the samples on Ratis's threads.
- **Segments of 16 MiB.** A roll adds fsyncs on all members at one entry. Not measured alone.

**Relays were not built in this pass**, although the flat fan-out missed. On 32 cores the median is 36 to 43 ms, and the miss
is a tail of 119 to 176 ms that was not broken down. Relays would shorten the wait for reports, but not the
leader's collections (8 to 17 ms, every few seconds), the commit or the apply step. Measure next with the
load generator on other machines; its own pauses were 25 to 37 ms with G1.

### Two wrong guesses about the tail

On a machine that ran nothing else, with no recovery, one run gave a p50 of 32 ms, a p99 of 146 and a maximum of 239. So other work on the machine was not the cause.

- All light writers rotated their blobs at the same barrier, three times in 100 checkpoints, and allocated ahead of their reports. Real writers spread their rotations and allocate after the cut. With the same
  behaviour in the benchmark (`bf45b0b`), p99 was 346 and 199 ms.
- With ZGC in the coordinators it was 150 and 251 ms, so the leader's collections are not the main cause either.

The host kept that machine's processors waiting for 32 to 129 s in these four runs, and the worst run had the longest wait; the run before them had under 5 s. The next step is to time each step of the slow checkpoints themselves.

## Third pass: the slow checkpoints themselves

The same throwaway patch now timed the first, median and last report of every checkpoint, and the benchmark learned to run its
nodes on other machines (`c586e41`). Medians in ms, one run of 25 to 80 checkpoints each. The coordinators had 8 cores, and 8 machines
with 4 cores ran the load. The round trip was 3 ms, through tunnels, and the hypervisor took up to 23 core-seconds of a machine in a run.

| Version | Entry, KB | Reports | Build | Raft | Apply | Total |
|---|---|---|---|---|---|---|
| Before | 1,029 | 29 | 1.7 | 36 | 8.7 | 76 |
| Before, with a profiler | 996 | 24 | 1.5 | 40 | 6.2 | 75 |
| Before, with 4,096 vnodes | 269 | 21 | 1.0 | 13 | 4.9 | 44 |
| Entries compressed with zstd, and varied values in the reports (`0a8bc92`) | 569 | 23 | 4.9 | 19 | 7.1 | 55 |
| Offsets packed, and blob records computed during the replication (`abdf0b4`) | 445 | 20 | 4.1 | 20 | 4.4 | 49 |
| The same again, with more tracing | 445 | 30 | 5.4 | 21 | 6.8 | 67 |

- **The entry's size mattered most**, which the loopback network had hidden. A follower needs 3.5 ms for it; the rest of the Raft step is the transfer.
- The light writers reported the same count for every vnode, which would have compressed to nothing. They were changed first (`eec811f`).
- An offset was a message of its own, and stayed on the heap for a second. Offsets are now parallel lists, and are overwritten in place.
- `abdf0b4` also made the light writers build their reports before the cut, and wrote the commit marker after the apply step is queued. None of its changes was measured alone.
- Checking a cut against one vnode range, and not each vnode's owner, took the check from 12.5 ms to 7 to 9 (`5eeb36c`). It overlaps with Raft.
- Not built: coding sequences and offsets against the previous checkpoint, which should give about 170 KB. It makes an entry's meaning depend on the state, and by the table would save under 10 ms.

### Relays

`0a8bc92` has them and `718b4f1` removes them. The leader named a blob node for each 32 writers. It forwarded their reports, each with its own actors, in one request,
and a writer with no answer after 100 ms sent its report directly.

| Load machines | Flat: first / last report, ms | Relays: first / last report | Checkpoint p50, flat | With relays |
|---|---|---|---|---|
| 8, `0a8bc92` | 3 / 23 | 15 / 30 | 59 | 72 |
| 8, `abdf0b4` | 4 / 20 | 14 / 28 | 49 | 56 |
| 16 for workers and 4 for blob nodes, `5eeb36c` | 4 / 37 | 21 / 43 | 67 | 78 |
| The same again | 4 / 35 | 15 / 32 | 65 | 62 |

I expected a gain, since the flat fan-in takes as long for small reports as for large ones: it is bound by packets. But the first batch arrives 10 ms or more later than the first
direct report, and the batches still take 15 ms, now bound by their 900 KB. With more machines the slowest machine decides, with or without relays. Compression in
the relays might have made them 5 ms faster than the flat fan-in. That does not pay for 32 more machines on each checkpoint's path, and for letting a blob node report checkpoints.

### The tail was the load generator

On an idle machine, 97 of 100 checkpoints took up to 60 ms, and three took 190 to 552. In those three only the reports were late. The longest coincided with a ZGC pause of
114 ms in the generator. With a fixed, touched heap and the parallel collector the outliers were gone, and the longest checkpoint, 53 ms, was that collector's one pause of 32 ms. So the other two
were presumably page faults of a growing heap. ZGC had been chosen to keep the generator's pauses out; I had never read its log. Small TLABs now make the heap last a whole run.

With that generator, alternately, 101 checkpoints each:

| p50 / p99 / maximum, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `eec811f`, whose writers build their reports at the cut | 35 / 58 / 59 | 36 / 54 / 54 | 47 / 72 / 73, on a busy host |
| `ba67155` | 26 / 40 / 50 | 29 / 42 / 42 | 23 / 42 / 43 |

Noticed and left: after each checkpoint, answering 1,000 lanes occupies the leader's loop for 30 to 70 ms, partly because each answer scans the blobs of all writers. It delays freshness, not the checkpoint.

## The recoveries

| Cause | Fix |
|---|---|
| The job started while the killed real nodes still counted as up | The benchmark waits |
| A light lane of a later generation polled from epoch 0, and was replaced three times a second | It starts at its truncation point |
| Listing all workers' lanes was quadratic, and ran ahead of heartbeats on the leader's loop | An index by worker |
| On 32 cores, hundreds of light workers fall silent for over 1.2 s when the job starts | Probably a warm-up job; **not confirmed** |

In the last case both sides are nearly idle. I blamed the generator's heap, but it had no allocation stall, and
a pre-touched heap still gave recoveries. Its few samples are in the first use of classes, so its threads
probably wait for class loading. One run with the warm-up, on an idle machine, had no recovery.

## The Raft commit

Milliseconds after the append of 110 KB, medians of one run each, on a disk:

| | Appender has it | Follower has it | Follower starts its flush | Follower done | Leader has the reply | Applied |
|---|---|---|---|---|---|---|
| Default | 1.9 | 3.5 | 5.2 | 6.9 | 8.0 | 9.1 |
| C1 after 10 calls (`coordinator.options`) | 1.1 | 2.3 | 3.4 | 4.9 | 5.7 | 6.5 |

No step dominates, and there is one fsync on each member and no metadata entry. Waking a thread takes about
0.15 ms here, and a commit has about 15 hand-offs, most inside Ratis. Lower thresholds for Ratis's and our classes
only gained nothing (8.3 against 8.0 ms). The global ones have a price: `coordinator --help` on one core takes 1.05 s
and not 0.77. Seven leader kills on 4 shared cores averaged 1.8 s with them and 1.5 s without, in a range of 0.7 to 3.1 s.

## A day of backlog

`run-headroom --workers 120 --actors 400 --vnodes 4096 --backlog 24h` shortens the checkpoint interval
until the blob table is as large as after a day's outage, and then restores it. With 347,880 blobs the
leader's live heap was 377 MiB, about 1 KiB a blob, half of it the nodes' inventories by estimate. The
median checkpoint was 27 ms before and 18 ms after, the difference being warm-up. Three leader kills cost
1.2, 2.8 and 3.2 s; the last two hit restarted members, before clients reconnected to them.

In the second pass three such runs shared 8 cores, and one failover took 16.8 s. The winner had restarted
12 s before, lost its first term, and then needed 8 s to hear from all nodes. Starvation is the likely cause, since a run alone took 1.1 to 1.8 s. Early
compilation and the blob nodes' full inventories, which share the loop with heartbeats, may add to it. The
benchmark's heap measurement is a full collection of 0.6 s or more, which itself caused an election.
