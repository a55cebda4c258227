# Failover of a one-core coordinator with many jobs

A leader kill can delay a checkpoint by more than the promised 3 s. These runs reproduce that. **It is not fixed.**

## Method

`run-headroom --actors 4 --vnodes 256 --duration 5s --coordinator-cores A,B,C`, with a heap of 12 GiB for the load generator.
Two clusters ran at a time. The generators shared their cores with other work, at a load average of up to 32.
Each row is one run. Its jobs have 256 splits, so they cost more than those of [the runs with real workers](../decisions/many-jobs.md).

| Jobs | Workers / blob nodes | Variant | Leader's cores | Change of leader |
|---|---|---|---|---|
| 200 | 20 / 6 | `--backlog 13h`, 218,381 blobs, profiler | 0.43 | Two kills: 3,186 and 2,087 ms |
| 500 | 4 / 4 | `a8bb4663` | 0.87 | One kill: 4,188 ms |
| 500 | 20 / 6 | `a8bb4663` | 0.88 | One kill: timeout |
| 500 | 20 / 6 | | 0.92 | Election during the heap measurement: timeout |
| 500 | 20 / 6 | Compiler threads at nice 12 | 1.00 | Election during the heap measurement: timeout |
| 500 | 120 / 12 | Profiler | | The leader resigned, as it did "not reach 108 workers": timeout |

A timeout means that an admin request had no answer for 10 s, which ended the run without a checkpoint latency.
In the last run, the successor also excluded healthy workers and restarted their writers.

## Phases

The election is short: 60 to 140 ms from its start, in these kills. In the kill of 3,186 ms, the election took 71 ms,
constructing the leader 100 ms, and a further 510 ms passed until the blob nodes were up. The rest was not split.

The successor's core is saturated. async-profiler, at an interval of 5 ms, gave these CPU times:

| CPU time, ms | 4 s after the resignation, 500 jobs | 1 s after the kill, 200 jobs with the backlog |
|---|---|---|
| Event loop | 1,965 | 350 |
| C1 and C2 | 1,075 | 340 |
| ZGC's workers | 580 | 255 |

With 500 jobs, the largest parts of the loop were `listAssignments` (465 ms), which visits every job for each worker, and ticks (435 ms).
With the backlog they were parsing and recording the inventories (220 ms). ZGC logged allocation stalls in all three
runs of 500 jobs with default options and no profiler. With the backlog, one stalled the loop for 227 ms.

## What failed

- A lower priority for the compiler threads, nice 12 in place of 5. The median checkpoint before any fault took
  576 ms against 217 ms, and the change of leader still timed out.
- Measuring the live heap before the kills. The class histogram paused the leader past the election timeout in all
  three runs that reached it, so a first kill hit a leader that was 13 s old. The benchmark now measures the heap last.
  The earlier figures with a 13-hour backlog may include that effect.

## A warm-up with many jobs

In a profile of a takeover with 500 jobs, 40% of the loop's samples were in interpreted code, and the compilers took over a third of the core. From 64 jobs on, a follower now also runs 64 private jobs through two adoptions.

These runs had four real workers and blob nodes, and 256 vnodes for each job. Each coordinator had its own core, on a machine whose other cores were overloaded. Each cell is one cluster with three leader kills.

| Longest checkpoint, ms | Without | With |
|---|---|---|
| Consumer sinks | 2,025; 2,499; 2,773 | 2,089; 2,081; 2,016 |
| A PostgreSQL digest sink for each job | 21,153; 4,101; 3,426 | 5,546; 6,339; 2,792 |

The second row still misses 3 s, and shows no gain from the warm-up. Its leader uses two thirds of its core without a fault. The 21 s came from a [false exclusion](../bugs/health/busy-leader-excludes-workers.md), which was fixed between the two runs.

## Not tried

An index of assignments by worker; packed inventories; one poll for all writers of a worker. At 0.9 cores without a fault, the steady cost of 9,000 requests
a second probably has to fall first.
