# A catch-up with a restart of all workers

## Problem

At full size, half, 90% and the last of 80 shards caught up in 42, 67 and 98 s, against a bare client's 35, 46 and 56 s. The first commit came after 10 s, and the sink had 30 new plans. On one machine, a restart of the workers made a catch-up 2.5 to 3.8 times as long, although [runs](combined-runs.md) should have spared the reading.

## The tail at full size was the machines

These figures are from the samples of [that run](../measurements/time-table-writer-groups.md).

| Shard | Catch-up, s | The server's user time for a key, µs: before the outage | In the catch-up | 200 s later | Other |
|---|---|---|---|---|---|
| The median | 42 | About 10 | 9.2 | 8.9 | |
| The last | 98 | 21.4 | 19.5 | 8.6 | It fell at once, 140 s after the return, with the system time. The idle machine's samplers had also cost twice the usual. |
| The second last | 87 | 16.3 | 13.6 | 11.3 | It has the hottest partition |
| The third last | 74 | | | | Up to 28% of its time was stolen |

All three were over 95% busy or stolen. The bare client ran later, on machines that had recovered. The last shards' additional updates are the rows that arrived meanwhile.

**The late first commit was a cold disk.** The machines had lost their page cache during the outage. Each server read about 550 MB, with 60% system time for 8 s, and paused again for 5 s at the fourth of its five partitions. The bare client ran warm. That is more than the whole difference at the median.

**My guess that the new plans had restarted tasks with combined changes was wrong.** Only tasks that are current can be spread. They were moved again and again, up to 40 in one plan, because a worker's exclusion started a spread, and its loads were backlogs that kept shrinking. A departure now starts none, and loads omit the backlog while some task cannot move. A task still leaves an excluded worker, since the shard's other connections keep the server busy for the few seconds that its successor needs.

## Where a restart's time goes

26M rows over 2.5M keys, three workers and PostgreSQL on six cores of a busy machine. Without a restart it takes 3.9 to 4.2 s, and the workers 5 core-seconds.

| Step | Before, s | Cause | After, s |
|---|---|---|---|
| Until the workers are up | 2 to 2.5 | Loading classes | 1.1, with the [cache](ahead-of-time-cache.md) |
| Claims | 1 to 1.5 | Loading the driver's classes, and about 100 statements | 0.6 |
| The first poll of the log | Up to 0.9 | A task whose runs reach the head waited for the poll's timeout | 0 |
| Reading, and the first transactions | 2 | Up to twice as many rows as keys, in cold code | 0.5 to 1 |
| The server's work | 5.3 | The compilers take one or two cores from it | 4.5 |

So runs did work: the restarted workers read 60 to 230 MB of a backlog of 1,700 MB.

| Change | Reason | Gain by itself |
|---|---|---|
| Plans wait until the other workers are back, at most 1.5 s after the last arrival and 5 s in all | The first worker to return got every writer and sink task, and a later spread restarted up to 10 of 16. Later workers were held for a warm-up, although no warm one existed. | Not timed; one plan instead of two to four |
| In an outage, a snapshot follows after half as many rows as keys, instead of twice as many | The worker is idle then | Not timed; 60 MB read instead of 120, for 616 MB of runs instead of 501 |
| A successor reads during its first transaction | A new task's tables were limited to 1,024 changes until its first commit | Not timed |
| It reports no speed | The balancer would move it by its reading, which is short | Not timed |
| The first poll is answered at once | See above | 0.94 s in one trace |
| The cache | | 10.2 against 8.3 and 7.9 s, alternating |

With a billion cards' share of one worker (8.3M keys, 20M rows, 34 vnodes), on one core beside a one-core server, the server was busy from 7 s after the restart until the end at 54.5 s. It needed 45.6 s.

The same backlog without a restart, on three connections, with the server stopped after 30 s: 71% was committed by then, and the rest 17 s after its return. So the interruption cost little. The page cache was warm; on a cold disk, the first transactions may take most of such a period.

## Results

Three rounds on an otherwise idle machine, alternating with 0.5.0. Every run verified its rows. The two runs of each pair in the second table ran at the same time, on six cores each, and beside those of `af0dfd3c` in the first.

| `bench --features --outage 50s --pause-source`, 25.5M rows over 2.5M keys, eight cores | Seconds |
|---|---|
| 0.5.0, `--restart-readers` | 12.3; 10.0; 9.8 |
| `af0dfd3c`, `--restart-readers` | 8.1; 6.8; 6.0 |
| `af0dfd3c`, no restart | 5.0; 4.3; 4.3 |

**The ratios are 1.62, 1.57 and 1.39, so the aim of 1.5 is narrowly missed.** A restart adds 1.7 to 3.1 s, mostly the JVM's start and the claims. `bench` creates the cache before such a run.

| 70M rows over 12M keys | Seconds | Writes for a key |
|---|---|---|
| 128 MiB of heap | 79.7; 67.0; 72.3 | 1.00 |
| 4 GiB | 71.2; 57.5; 58.1 | 1.00 to 1.01 |

The ratios are 1.12, 1.17 and 1.24, against an aim of 1.25. No change was aimed at them, and one pair on a busy machine had 1.35.

## Not built

- **A first commit within a second.** Progress is a sequence for each vnode, so the smallest transaction is a vnode: 69,000 keys with 300M cards and 160,000 with a billion, on three connections at once. Keeping each vnode's first rows apart would give an early commit and a later end, because their keys are written twice. A position within a vnode's hash order would need a new format of progress in every sink.
- **Making current vnodes wait for those that are behind.** They wrote 4,300 of a slow shard's 50,000 keys a second, during the second half of its catch-up. Their rows must be written anyway, and waiting would combine about a third of them. That is 1.3 s of 98, for which those vnodes would be stale throughout.

## The wait in a rolling restart

The wait first also began when a worker left within 1.5 s of the previous one's return. With three workers, two such waits of 1.3 s made a checkpoint of `RollingRestartIT` take 3.6 s. It now needs two workers that were absent at the same time.
