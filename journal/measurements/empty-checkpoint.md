# The cost of a nearly empty checkpoint

## Problem

With 400 actors and almost no rows, a checkpoint costs the release about 100 ms of CPU time over all processes. The aim is a fifth of that.
**It is missed by far:** the total is about a tenth lower.

`benchmarks/measure-empty-checkpoint` divides a local cluster's CPU time by its checkpoints, at 1,000 rows/s into a SQLite digest sink. The release took 476 ms at an
interval of 1 s and 141 ms at 100 ms. So one more checkpoint costs 104 ms, and about 370 ms a second go to heartbeats, ticks and the compilers. Single runs on a busy
32-core virtual machine throughout.

## Profile

At the 100 ms interval the release's threads wake about 1,000 times for each checkpoint, and a wake-up costs 100 to 300 microseconds here even when it does little.
20 ms therefore allows 100 to 200 wake-ups for 9 fsynced appends, a Raft commit, the reads and the sink's commits. One Raft entry alone takes about 12 ms.

## What was tried

| Change | Result |
|---|---|
| **Kept (`411f9b1`).** Threads for cuts and flushes follow the bytes of an epoch, where each barrier woke one for each core, twice. The loop ends the cuts of idle actors itself. A cut of up to 64 KiB is not flushed early. | For each checkpoint, the actors' threads wake 18 times and not 423. The workers' write side fell from 45 to 18 ms, and the blob nodes' append threads from 7.0 to 3.5 ms. |
| Only the first compiler, with low thresholds, on all nodes | 368 against 504 ms at 1 s. Not adopted: its cost for the row loops was not measured. |
| Transparent huge pages | 485 against 504 ms. Not adopted. |
| A hash in place of a report's actors | No gain; see [coordinator-load.md](coordinator-load.md) |

The measured build of the first row never counted a cut's bytes, so it took every cut for a small one, as these are. A unit test found that. With the count, two alternating pairs of
`epochlog bench` at 2M rows/s gave 596k and 598k rows per core-second before, and 606k and 555k after; the checkpoint p50 was 26 and 30 ms before, and 19 and 32 after.

## Result

Other changes of the round added work at the same time, such as the coordinators' reports to each other: before the first row the total had risen to 203 ms. One pair
near the end of the round, with 40 s of warm-up and 20 s measured, at a load of 170 to 250, which makes it a rough figure:

| CPU ms for each checkpoint | Total | Leader | Followers | Workers | Blob nodes |
|---|---|---|---|---|---|
| Release, 100 ms | 147 (155 in a second run) | 19 | 13 | 71 | 44 |
| Now, 100 ms | 134 | 20 | 17 | 66 | 31 |
| Release, 1 s | 628 | 137 | 90 | 272 | 129 |
| Now, 1 s | 631 | 139 | 115 | 262 | 116 |

One more checkpoint thus costs 79 ms against 93. The workers fell by less than their write side did, and that build was not profiled. In the earlier profile the sink's
commits took 38 ms (15 in the release), and the readers' loops 16.

Not built: truncations in the checkpoint's own Raft entry, and longer polls in small clusters. Both lower only the cost for each second.
