# Memory budget of a worker

Workers exited with `OutOfMemoryError` at every start once enough sinks had a backlog. Frames and decoded rows were bounded for the process. Everything else was bounded for each lane, sink or job: a SQL sink's buffer, one large block for each sink, one poll and one flush for each job, and a source's fetches. The code is in `io.epochlog.client.memory` and `LaneLimit`.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Option | Outcome |
|---|---|
| Shrink every buffer to an equal share | A share has no floor, and a Parquet writer does. An idle or blocked connection also keeps the larger share of an earlier time. Kept for frames, plans and decoded rows, which the worker owns. |
| One pool for both sides | A checkpoint could wait for a sink. |
| Each account may hold a multiple of what is free | Jobs that stall one after another halve the free memory each time, so about 16 stalled Kafka jobs leave nothing. |
| Half of a pool in equal shares; borrowing only while it is half empty | Chosen for sources, polls and large blocks. Shares and borrowed memory always fit together. One request may exceed a share, or a 16 MiB row could never be read among 50 jobs. |
| Ask connectors to give memory back | Needs a callback in every connector, and existing plug-ins have none. |
| Take memory back by closing the connection or reader | Chosen. It is the recovery path that every connector already has. |
| Only limit lanes in the planner | Every sink needs one lane, and a plan lags a failure. The planner avoids turns in ordinary cases, and the worker enforces the limit. |

A sink's minimum reaches the planner in lane reports and not in the stored job, so it also holds for jobs that were submitted earlier.

## Measurements

One run each on a busy machine, with 1 GiB of heap, parallelism 16 and incompressible rows. PostgreSQL was down until all rows were saved. Heap is the largest size after any young or full collection, so it includes garbage. Every completed run had the exact count of distinct rows in each table.

| Input | `d15c373` | With the budget |
|---|---|---|
| 36 jobs of 256 MiB on 3 workers, rows of 1 KiB | not run here; reported to exit | 318 to 368 MiB; caught up in 49 s |
| 36 jobs of 64 MiB; two of three workers killed 4 s after PostgreSQL returned | not run | 346 MiB on the survivor; 18 s after the kill |
| 1 job of 256 MiB with 12 sinks on 1 worker | exited after 57 full collections | 282 MiB; 15 s |
| 4 jobs with 5 sinks each on 1 worker, 12 rows of 15 MiB each | 886 MiB; 20 s | 459 MiB; 26 s |

The last row shows the cost: only two blocks of that size are in sinks at one time.

`bench --rate 1000000 --warm-up 12s --duration 12s --outage 12s`, alternated, at a load average of up to 90 on 32 cores. The new build also has retention and the disk budget, so this is not the memory budget by itself.

| | `d15c373` | With the budget |
|---|---|---|
| Thousand rows per core-second | 391, 381, 411 | 382, 346, 397 |
| Worker CPU, ns per row | 1,616, 1,669, 1,513 | 1,650, 1,785, 1,575 |
| Blob node CPU, ns per row | 668, 680, 652 | 677, 772, 639 |
| Catch-up, s | 0.81, 1.29, 2.58 | 0.70, 1.01, 0.92 |

Workers used 2%, 7% and 4% more CPU. Blob nodes varied by more than that, so these runs neither show nor rule out a cost of a few percent.

## What went wrong

- A lease could be granted while its waiting lane was being closed. The lane then opened a connection that nobody closed. The fixture's leak check found it, and the request is now withdrawn before the close starts.
- Leases at first grew only while three quarters of the pool were not in use. Lanes that had grown earlier and then hung could keep a later sink at its minimum, so a lease may now reach its share from half of the headroom too.

## Limits

- The memory of a call that never returns cannot be taken back. Two such calls with a 16 MiB row each leave no room for a third row of that size; smaller blocks still pass.
- A poll's size is known only afterwards. A writer reserves for the largest row until it has seen one, or for 2 s, and then for its largest recent flush. Many sources that reserve nothing themselves and all switch to large rows at one moment can exceed the pool.
- Thread stacks, native libraries and each job's fixed bookkeeping are not counted.
