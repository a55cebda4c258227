# Protecting checkpoints during a catch-up

The feedback and the read pause below were later replaced; see [reads-yield-to-writes.md](reads-yield-to-writes.md). Commit `d15c373` has both.

A catch-up should run as fast as disks allow, with a checkpoint p99 of at most twice the healthy one. The first version had only feedback: it started at 64 MiB/s for each blob node, rose 15% every 200 ms, and fell 30% after a slow checkpoint. A 30 s outage at 2M rows/s then took 8.2 and 13.2 s to clear, with checkpoints of up to 82 and 200 ms.

Feedback acts after the damage, and a catch-up has so few checkpoints that one slow one is its p99.

## Candidates

- **Feedback** on the cluster-wide rate (`AdaptiveReadRate`).
- **A pause** around each barrier (`BarrierPause`). A lane states how long its reads take, and gets no budget for one that would still run at the barrier. A fixed lead would be wrong for either loopback or a 130 MB/s link. A lane keeps little more than one grant in flight, so that queues can drain in time.
- **Both**, which is kept.

The variants were switches in a throwaway patch; both mechanisms are on main, so no code was removed.

All runs: an otherwise idle 32-core virtual machine, TLS, 4 blob nodes on one disk with direct I/O, 400 actors, 2M rows/s.

## First series: 30 s outage, 48 lanes, one run each

The JVM options differed between these runs too.

| | Catch-up, s | Checkpoints during it, ms |
|---|---|---|
| Neither | 6.1 | 14, 45, 39, 67, 31, 51, 93 |
| Pause only, and 8 MiB of disk reads in flight on a node instead of 1 MiB | 4.1 | 12, 11, 35, 93, 114 |
| Both | 24.5 | up to 1,008 |

In the last run the disk took over 300 ms for an fsync before any historical read had started. Feedback blamed the reads and held the budget at its floor. The same happened in two more runs, which failed the gate; see [../measurements/checkpoint-latency.md](../measurements/checkpoint-latency.md). Now a checkpoint counts as slow only at 50 ms over the median, and only one of four times that limit takes the rate below half of its initial value. A disk that stalls for 300 ms still drives it to the floor.

I had not expected the last checkpoints of a catch-up to be the slowest. Blobs are deleted then, and freeing blocks on a file system mounted with `discard` delays fsyncs. So blob nodes also pause deletions from 200 ms before each barrier until 50 ms after it (`DeletionPause`).

## Second series: 18 s outage, 12 lanes, alternating

The outage is short, to stay below the volume at which this disk stalls. A catch-up has only three checkpoints, and reads about 15M rows/s.

| | Catch-up, s | Checkpoint in the midst of the reads, ms | Last checkpoint, ms | Longest before the catch-up, ms |
|---|---|---|---|---|
| Feedback only | 2.30, 2.42 | 43, 53 | 72, 118 | 55, 48 |
| Feedback and the read pause | 2.65 | 21 | 103 | 54 |
| **Feedback and both pauses** | 2.43, 2.44, 2.51 | 20, 34, 17 | 58, 93, 57 | 44, 35, 44 |

- The read pause halves the checkpoint that overlaps the reads, and costs about 4% of the catch-up time.
- The deletion pause appears to take about a third off the last checkpoint. The ranges overlap.
- **The target of twice the healthy p99 was met in two runs of three**, and only against a healthy phase whose code was still cold. The outage's longest checkpoints were 35, 31 and 29 ms.

Two things probably remain in the last checkpoint, and I did not separate them. The final 10 s of a backlog are tail reads, which need no budget and so do not pause; here they are 1.4 GB. And the disk may still be working on earlier discards.

Feedback stays, although the pause alone did as well here. The pause cannot protect a worker whose only core is busy decoding blocks that it has already fetched.

A job that runs at its `historical_read_limit` is not paused. The first version paused it, and it then fell short of its limit, because the skipped budget cannot be granted later.

## Third series: pausing the last tail reads

A tail read of an epoch older than 2 s now asks the coordinator too. It takes no budget, and waits only for the end of the pause. A
healthy lane never asks. Plaintext, 30 s outage, an otherwise idle Zen 3 machine; the runs without the pause are from another machine of that type.

| | Catch-up, s | Longest checkpoint in it, ms | Longest healthy checkpoint, ms |
|---|---|---|---|
| Without | 3.7, 4.3, 4.1 | 130, 49, 74 | 40, 31, 31 |
| **With** | 4.2, 4.7 | 26, 27 | 35, 28 |

On a Zen 5 machine, one run each after a 25 s outage: 45 ms and 3.6 s without, 24 ms and 4.5 s with. So the unpaused tail reads were what remained in the last
checkpoint, and pausing them costs about half a second. Turning deletions off as well gained nothing visible (32 ms, in a noisier run), so I did not
build the rate limit on deletions that I had planned.

## A disk that stalls

On the idle Zen 3 machines, many runs with an outage of 30 s or more saved a row 4 to 18 s late, although no checkpoint took 3 s.

- **First guess: the benchmark.** Its monitor stopped polling while it started the outage or evicted the page cache, and a missed checkpoint counts as late. That flaw was real and is fixed, but the failures stayed.
- **The disk.** Samples of `/proc/diskstats` showed the mean write latency rising from 1 ms to 15-25 ms in every failed run, once about 23 GB had been written and not freed. Nine plain
  `O_DIRECT` writers at the same 425 MB/s saw 6 to 11 ms at that volume in three runs of three, for 4 to 8 s. The host's cache is presumably full then. Our stalls lasted from 2 to 28 s.
- **Second guess: the floor of the read budget.** In one stall the disk gave 380-430 MB/s of writes and exactly the floor's 178 MB/s of reads. Commit 0d32216 lowered the floor to an eighth for 30 s after a very slow
  checkpoint. Five alternating pairs: with it, 2 runs failed the gate, and the catch-ups that met a stall took 14, 26 and 42 s; without it, 1 failed, after 15 s. Writes stalled just as long beside 50 MB/s of
  reads. Removed in 2ab97c8.
- **Unfair turns.** In that series one run wrote nearly its whole input throughout, under 1 s behind in total, and still saved a row 8 s late. Actors took equal turns, so a shortage fell
  entirely on the busiest one. See [../measurements/checkpoint-latency.md](../measurements/checkpoint-latency.md#sharing-a-shortage).

What remains is a disk whose throughput is below the input, which nothing here can help.

## PostgreSQL

`benchmarks/compare-postgres-copy 150000 45` compares a catch-up through 400 readers with plain binary `COPY` over the same 16 connections. PostgreSQL 15 with the default `max_connections` and 1 GB of shared buffers, on a loaded machine:

| Load average | Catch-up, rows/s (a lower bound) | Plain `COPY`, rows/s | Ratio |
|---|---|---|---|
| 89 | 850k | 1,120k | 0.76 |
| 26 | 1,209k | 1,391k | 0.87 |
| 29 | 1,395k | 1,570k | 0.89 |

In samples of `pg_stat_activity` from an earlier run, the connections in `COPY` mostly waited for the relation extension lock, buffer locks and the write-ahead log. Two attempts on the idle machine hit my timeout: one in the row check, and one at 600k rows/s, whose backlog had stopped at 2 GiB without shrinking. I suspect that machine's disk, and did not confirm it.

The first timeout was the check itself: one query sorted 14M rows for 55 s, and one thread compared them for longer still. It now runs in eight parts, and a whole run of 18M rows takes 137 s. The second was not reproduced. The server takes about 1.2M rows/s on this disk, so at 600k rows/s a backlog shrinks only while the disk keeps more than half of that speed.

The script's row count was a lower bound, a few percent short; `bench` now reports the exact one. With that and [one progress row per lane](sql-small-commits.md), three runs on all cores gave the [current figures](../../docs/connectors/postgres.md#speed). On six cores and a RAM disk the ratio was 0.67 by the old count and 0.74 by the new: there the cluster takes processor time that plain `COPY` has to itself.
