# A late writer: roll back all, or hand over its splits

## Problem

When one worker fails or misses its deadline, every writer drops its uncommitted rows and reopens its sources. That is
against the rule that a fault costs only its share, and it might be a large part of the checkpoint that a failure delays.

## Candidates

| Candidate | Code |
|---|---|
| **Rollback.** A new generation starts from the last checkpoint, with a balanced plan. | On main |
| **Handover.** The new plan changes only the failed worker's group, which goes to the worker with the fewest actors. The other writers keep their blobs, sources and cuts, and the open epoch keeps its number. | `35e0c60`, removed by `d31e6d3` |

In the handover the leader itself counts the cuts that it holds under the new generation, so it is one round trip faster
than having the writers report again. It was measured on top of `2e1a3e4`, where a worker counted as failed after 1.2 s.

## Measurement

12 workers, each pinned to one core, 4 blob nodes, 3 coordinators, TLS, 40 actors, a generator and a digest sink. In each run three
workers were frozen with SIGSTOP, one at a time, 300 ms before a barrier. The builds ran alternately on a busy 32-core machine (load
30 to 130). 200,000 rows/s is the full-scale load for each worker. The digests of the last six runs were verified; in the first two my
command for that was wrong.

| Rows/s | | Rollback | Handover |
|---|---|---|---|
| 200,000, 9 failures | Longest checkpoint, median (range), ms | 944 (891 to 1,002) | 840 (785 to 1,032) |
| | The next checkpoint, median, ms | 35 | 23 |
| | Workers' CPU time in the next 5 s, median, s; 4.5 to 5.1 without a failure | 6.1 | 5.3 |
| 1,000,000, 3 failures | Longest checkpoint, median (range), ms | 1,063 (976 to 1,185) | 911 (857 to 995) |
| | The next checkpoint, median, ms | 227 | 62 |
| | Workers' CPU time, median, s; 9.3 to 9.5 without a failure | 11.0 | 8.4 |

## Decision

The rollback stays, although the handover is 100 to 150 ms faster.

- Nine tenths of the pause are detection, which both share. I had expected reading a second of rows again to lengthen the checkpoint. It
  does not, because the overdue barrier is cut as soon as the writers have started, and those rows go into the next epoch.
- A handover leaves one worker with twice its load. Above half of the peak load that worker falls behind, so a rescale must follow, and
  that restarts every writer anyway. Spreading the range over many workers would need one blob for each piece.
- A report would have two generations, a worker several writers of one log, and an aborted epoch's number would be used again. The
  health model, orphan blobs, split discovery and the simulator's check that stale reports are rejected all assume otherwise.
  The candidate's 210 lines adapt none of them.

Not measured: 120 workers, where the slowest restart is slower, and Kafka, whose readers cost more to reopen than a generator's. Neither
delays the checkpoint by the source's start, because an actor handles barriers before its source exists.
