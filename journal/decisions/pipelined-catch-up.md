# A catch-up after a restart

## Problem

A restarted worker took 16.3 s to catch up 32M rows, against 8.5 s without a restart. It combined for 6.9 s of CPU time, 5.5 s of them in the tables, and the database mostly waited. Timings are from four reserved cores of a busy machine with a shared disk, and every run verified its rows.

## Overlapping cache misses

A row touches seven arrays, and branches on the loaded values made it wait for each in turn. Each array now has a loop of its own, and a new table is sized for its first rows. CPU time of the tables alone, alternating:

| Vnodes × epochs of 488 rows, cards | Before, ns/row | After |
|---|---|---|
| 4,096 × 1, 10M | 120, 127, 98 | 59, 51, 54 |
| 68 × 600, 10M | 82, 70, 82 | 53, 58, 53 |
| 1,365 × 50, 10M | 134, 129, 125 | 85, 89, 78 |
| 34 × 1,200, 300M | 318, 301, 266 | 124, 128, 115 |

Memory stayed at about 46 bytes for a key. Huge pages gained nothing in one run.

## Pipelined passes

[Runs](combined-runs.md) have since replaced them.

A long backlog of repeating keys is read in up to 16 passes, and the sink writes one while the next is read. By itself that took the 16.3 s, which had a profiler attached, to 14.1 s. Both changes gave 10.0 s. Each is one run.

One vnode for each pass was not built: a block holds several vnodes, and would be decoded for each. A pass therefore spans two blocks, and a sink task with fewer than four has none. Running a worker's sink tasks in turn was not built either, because the coordinator would move the waiting ones as slow.

## Transaction size after an outage

The failure that began an outage cut transactions to a quarter of their size. A failed claim now reverts that, but only once, since a large transaction may have crashed the server. Its time was not measured.

## Results

`SCALE_DIVISOR=4 benchmarks/measure-catch-up --workers 1`, about 26M rows, in seconds. `9c3fc7ff` also has the array statement and a fillfactor of 45. The release's first runs were not alternated.

| | 0.3.0 | `9c3fc7ff` |
|---|---|---|
| Without a restart | 8.9, 8.5, 8.1 | 4.3, 7.2, 5.8 |
| `--restart-readers` | 13.4, 11.7 | 9.6, 8.3, 9.3 |

The aim of 1.25 times the duration without a restart is missed. The JVM's start takes 1.5 s, the claim 0.5 s, and the first pass in cold code 1 s. The compilers then take 4.5 s of CPU time, and combining 2.8 s.

300M cards, scaled to 34 vnodes, 2.5M keys and 20M rows, with the restarted worker pinned to one core: 19.6, 43.0 and 29.4 s before these changes, and 16.8, 22.5 and 22.4 s after, both without the array statement.

2M unique upserts after a restart, on shared cores: 7.1 to 25.7 s before (median 8.3), and 8.7 to 13.8 s after (median 10.9), in six runs each. I then found by reading that unique keys could start passes while no table existed, and closed that. No test reproduced it, and the timing was not repeated.

`benchmarks/measure-neighbor` on eight cores, longest checkpoint before and during the other job's catch-up: 16 and 51, 16 and 48, 37 and 62 ms. The release had 90 and 31, 47 and 78, 61 and 166 ms. The 51 ms came one second after the rescale command, and collector pauses took up to 17 ms. With 16 connections, ZGC gave 85 ms against 102.

## Queries

Nanoseconds for a row, at 49 rows in each of 4,096 tables, in one run. The evaluator and the merging of groups were left as they are.

| Query | Evaluator | Combining, before | After | Reading and merging changes |
|---|---|---|---|---|
| Count, sum and last time by card | 6 | 106 | 54 | 54 |
| Five aggregates by card and hour | 15 | 145 | 89 | 84 |
| `BETWEEN` and `NOT IN` | 32 | 58 | 31 | 26 |
| By merchant | 5 | 92 | 50 | 159 |
| A float sum | 5 | 212 | 152 | 80 |

## Faults within passes

A model's audit found no test of a crash or a rescale within a pass. Passes need a backlog of at least 4,096 rows for one task, and more than it reads in one step. The simulator's scenario `pipelined-passes` builds one, and injects its faults when a task logs the start of its passes. Its first 48 seeds found no bug; 14 had such a crash, and 25 such a rescale. Seed 5 catches the planted fault `end-passes-at-rescale`.
