# Where a checkpoint's time goes

The aim is a p99 of 25 ms with 400 actors at 2M rows/s. It was met only after the coordinator's changes in [../decisions/barrier-fan-out.md](../decisions/barrier-fan-out.md), at 23 ms over 301 checkpoints. This page is from before them, when the median was 17 to 22 ms and the slowest of 15 to 25 checkpoints took 25 to 40 ms. In the first 16 s of a job the median is 25 to 37 ms, because the code is still cold.

Numbers are from an otherwise idle 32-core virtual machine with TLS and all nodes on one disk. A throwaway patch logged a timestamp at each step, and the JVMs logged their safepoints. Each variant ran once, so differences of a few milliseconds are not significant.

## Breakdown

| Step | Median, ms | In the slowest checkpoints |
|---|---|---|
| Barrier due until the writer has it | 0.4 to 0.6 | |
| All actors cut | 0.5 to 0.9 | 3 to 5 |
| Index built, sent to three replicas and fsynced | 2.7 to 4.7 | 8 to 19, mostly when the early flush is not finished |
| Report built, sent and parsed | 1.9 to 2.9 | 5 to 7 |
| Command built | 0.6 to 1.6 | |
| Raft commit | 4.3 to 6.4 | 10 to 19, nearly all in the request to the follower |
| Command applied | 2.4 to 3.8 | 7 to 22, once with a collection of 11 ms |

No step dominates. The early flush works: about 60 KiB is left to upload after the barrier. An fsync takes about 1 ms, so most of the rest is code that runs once a second, and thread hand-offs.

## Trials, none adopted

| Variant | p50 / max, ms | Notes |
|---|---|---|
| Defaults | 21 / 40 | Workers together pause 2 to 3 times a second for 6 to 30 ms |
| `-Xms1g`, and C1 after 10 calls | 17 / 32 | 9 pauses in a minute, but up to 23 ms, and up to 62 ms in later runs. Each node's memory grows by up to 500 MiB. |
| ZGC, and coordinators on C1 alone | 20 / 32 | No pause over 5 ms and the same CPU time. A worker reaches 1.4 GiB. Not tried on one core. |
| Coordinators on Serial and C1 alone | 19 / 35 | |
| Early flush 25 ms earlier | | The same median upload; a disk stall spoiled the run |
| Raft preallocation of 4 MiB, not 256 KiB | | The same median commit, and still commits of 13 and 17 ms; a disk stall spoiled the run |

I expected collections to make the tail. They were in few of the slowest checkpoints, and ZGC left the tail about as it was. The next step is the follower's side of a Raft append, which takes 3 ms at best and often over 10.

## Freshness

The early flush starts 76 to 92 ms before the barrier (median), because a worker then sends, by calculation, about 8 MB three times through one event loop. Rows that arrive later wait for the next cut. The longest save delay was 1.12 to 1.2 s. Polling more often would shorten the flush, at the price of smaller blocks that compress worse; it was not tried.

## A slow disk failed the gate

Several runs saved a row over 4 s late although no checkpoint took 3 s. After about 20 GB of writes that machine's disk took 200 to 1,000 ms for an fsync, even with no reads or deletions. The writer then made it worse: its limit on bytes in flight fell to 4 MiB while appends took over 100 ms, which at 300 ms is 14 MB/s against 47 MB/s of input.

Now the limit falls below 16 MiB only when appends take over 500 ms. With 150 ms added to every fsync, one worker and 500k rows/s, three alternating runs on a loaded machine:

| | Longest save delay, s | Checkpoint p50, ms |
|---|---|---|
| Before | 13.6, 14.0, 13.6: the gate fails | |
| After | 2.0, 1.6, 1.9 | 241, 308, 259 |

The cost is that a saturated writer on a slow link keeps up to 16 MiB ahead of a barrier, and not 4. I did not measure that. Nothing helps a disk whose throughput is below the input.

## Sharing a shortage

Actors were polled in turn, one buffer each. When uploads cannot keep up, that is max-min fairness: light actors stay current, and the busiest one bears the whole shortage. The gate is on the latest row, so it wants the opposite.

| Option | Verdict |
|---|---|
| Serve the actor that was drained longest ago until it is drained | Not built: a large file never drains, and would starve the rest |
| More consecutive turns for actors above the mean rate | Not built: light actors still get their full rate, so little moves |
| **Fair queuing, weighted by each source's rate between two drains** (`ReadyQueue`) | Kept. A source that never drained has the mean weight, so files and replays behave as before. |

In `SourcePollingTest`, 8 actors fall 2 s behind in total, and one has 5 times the rate of the others. Its delay was 4.4 s with equal turns, and is under 2.5 s now.

Four alternating pairs on real processes prove less, because the disk's stalls differed. Long stalls gave save delays of 2.0 s before, and 1.9 and 2.0 s after. One deep stall after the change gave 4.07 s, which is what the disk's
deficit of 2.3 s, the interval and the slowest checkpoint add up to. Rows per core-second did not change visibly (605k to 758k before, 710k to 784k after).
