# Testing the three failures that appear at scale

## Problem

Recovery storm, reschedule in a backlog and backlog growth each need real processes, 400 actors and a
real sink that goes down. The tests are in `system-tests`. All runs below shared a 32-core machine with
builds and other tests, at load averages of 40 to 140, so the latencies are upper bounds.

## Baseline

Commit `560d8da` (tag `baseline`) is the first with the whole main job. On a quiet 32-core machine, in
plaintext, with 400 actors, three runs each:

| Run | Figures |
|---|---|
| `bench --rate max --duration 15s` | 4.9M, 5.7M and 6.0M rows/s; 835k, 838k and 911k rows per core-second; 70.6 bytes a row; checkpoint p50 150 ms |
| `bench --duration 30s --outage 30s --drop-page-cache` | 611k and 633k rows per core-second; longest checkpoint 45 and 31 ms when healthy, 465 and 35 ms in the outage, 82 and 200 ms in the catch-up; catch-up 8.2 and 13.2 s |

The third run of the second command failed the gate: a row was saved 4.1 s after its scheduled time, with
no checkpoint over 3 s. The host made that run's CPUs wait 32 s in all, against 2 and 11 s in the others.
The cause was not established.

## Results at 200,000 rows/s

| Test | Result |
|---|---|
| 400, 600, 250, 400 actors and a worker kill, sink down | Exact. Ingest was at most 485 ms behind at a checkpoint's completion. No byte was read. The drain read 1.04 times the backlog. |
| Worker frozen while it holds progress row locks | Every vnode was committed again 1.3 s later. Exact after it woke. |
| All readers restart over 634 MB, with a ceiling | The busiest 5 s read 1.065 times the ceiling. Each vnode gained 13 to 21 epochs. Longest checkpoint 776 ms, and 65 ms with a budget of zero. |
| Cap of 75,000,000 bytes | The backlog stopped at 75,000,234. A recovery and a rescale finished at the cap. Rows were saved again 1.5 s after the sink's return. |

A frozen worker rarely holds locks by chance, because a lane locks its progress rows only just before it
commits. The test holds a table lock until every lane waits for it, freezes the worker and then releases
the lock, so that the frozen worker's sessions acquire their row locks.

The budget is granted whole or not at all. With partial grants, every waiting lane would collect its
bytes at the same pace and all would read at once. The coordinator instead bounds each read to an eighth
of a second of the ceiling, so a 5 s window is off by at most one read and one burst.

## The 20-minute outage, with a second healthy sink

Both runs had 50,000 rows/s, which is what the disk had room for.

**The first run failed.** The healthy sink lagged by 8.6 s, and the limit is 4 s. The guess was that the
other sink's catch-up had taken its memory or budget. The logs showed that the lag came four minutes
before the catch-up, with "database is locked". The digest sink had 48 lanes on one SQLite file, each with
its own fsync under the write lock. When other work slowed the disk, 48 fsyncs took longer than an epoch.

| Option | Verdict |
|---|---|
| Commit without a sync, then sync the write-ahead file outside the lock | Syncs would merge, but rows would be visible before they are durable. Not built. |
| 12 lanes | A quarter of the fsyncs, and still faster than the disk reads. Chosen. |

The second run had that change, the same limits, and a higher scheduling priority than the machine's
other work, so the two are not a clean comparison.

| | First run | Second run |
|---|---|---|
| Checkpoint p50 / p99, first 5 minutes | 19 / 1,367 ms | 19 / 47 ms |
| Checkpoint p50 / p99, last 5 minutes | 14 / 855 ms | 15 / 45 ms |
| Longest checkpoint, catch-up included | 2,492 ms | 586 ms |
| Largest lag of the healthy sink | 8,576 ms | 1,552 ms |
| Catch-up of 60.6M rows | 26.5 s | 7.3 s |
| Live heap of a coordinator, start to end | 20 to 26 MB | 19 to 25 MB |
| Live heap of a worker, start to end | 35 to 37-50 MB | 30 to 33-47 MB |
| Live heap of a blob node | 14 MB throughout | 14 MB throughout |
