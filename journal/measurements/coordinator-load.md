# The load on a one-core leader

## Problem

The aim is a checkpoint p99 of 100 ms with one-core coordinators, 120 workers and 110 blob nodes. The first such run on separate machines had a
p50 of 66 to 75 ms and a p99 of 181 to 238. **The aim is not met.**

Local figures are from `benchmarks/run-headroom --workers 120 --actors 400 --vnodes 4096`, with each coordinator pinned to one core of a busy
32-core machine (load 25 to 165). That load decides the tails, so they rank nothing.

## Profile

The leader used 253 ms of CPU time a second: ticks 58, of which 40 recomputed the blob nodes' space and repairs; socket writes 44; the optimizing
compiler 38; reading and handling requests 23; reports among coordinators 22; applying entries 7. The release's leader used 160 ms in a run of its own, so
this round's health and placement rules cost more than the changes below save: it now uses 190 to 200.

**Wrong guess:** that this profile would describe the real machines. Their traffic goes through tunnels that use the same core. Of the leader's 10,468
TCP segments a second, 1,316 were epochlog's, and the tunnel took more time than the JVM. There the number and timing of messages matter most.

## The two candidates

Three alternating runs of 28 checkpoints each.

| Variant | Requests/s | Leader's cores | Checkpoint p50, ms | Longest, ms |
|---|---|---|---|---|
| **Kept:** a poll and a report for each writer | 1,062 to 1,069 | 0.20, 0.19, 0.20 | 35, 22, 23 | 65, 55, 39 |
| The next poll carries the report (`3de2353`, removed by `3d92fba`) | 944 to 952 | 0.21, 0.21, 0.19 | 32, 24, 30 | 68, 251, 48 |
| Only changes: a hash replaces the report's actors (`559a26c`, removed by `8e303b8`) | 1,062 to 1,065 | 0.20, 0.20, 0.22 | 26, 22, 30 | 54, 45, 60 |

Neither shows a gain. The first saves 11% of the requests, which might show behind a tunnel and was not run there, but none of those is inside a
checkpoint. The second has little to remove, because a report already lists only the vnodes and offsets that changed. Only the lightweight writers
ran either candidate. The read side now sends one poll and one report for each worker and sink; the lightweight workers have one lane each, so that was not measured here.

## Changes

None has a measurement of its own that rises above the noise.

| Change | Reason |
|---|---|
| Space is recomputed about every 200 ms in a large cluster (`1e6b3c3`) | It changes only with heartbeats |
| Workers' heartbeats are answered about 100 ms before a barrier, and blob nodes' move ahead of it (`bc9dab7`) | They are over half of all requests. The total fell from 1,106 to about 1,065 a second. |
| Idle connections ping every 30 s and not every 5 s (`bc9dab7`) | Two thirds of the connections to coordinators go to followers |
| Replies to reports wait for the commit from 31 writers on (`bc9dab7`) | The limit was 120, so one excluded worker turned it off |
| Barriers are announced 2 ms ahead for each writer and not 0.1 ms, in batches (`6504ac1`) | The announcements and the next polls ran into the checkpoint. A barrier's delay is relative, so a response that waits in a burst also makes its writer cut late. |

`CheckpointTimer` on about 250 machines, as the range of the medians of a job's second to sixth 30 s, in ms from the barrier:

| | First report | Median report | Last report | Commit |
|---|---|---|---|---|
| `bc9dab7` | 13 to 20 | 32 to 44 | 53 to 84 | 79 to 105 |
| The next run, after `6504ac1` | 6 to 9 | 21 to 27 | 42 to 49 | 56 to 67 |

That is one run each, with other changes between them, and the first also fell to about 50 ms after four minutes. So it does not prove the gain. In the second run,
which included faults, the slowest checkpoint of every 30 s took over 100 ms. In many of those even the first report came 50 ms late or more, which points at stalls
of the leader's machine. That is the next thing to look at.
