# Several open barriers

## Problem

At full size a 100 ms interval completed 4.2 checkpoints a second. One barrier was open at a time, so each was overdue when it was announced. The
cycle was the slowest report (190 ms), the commit and the next announcement. No leader, however fast, could have reached 10 a second.

## Options

| Option | Verdict |
|---|---|
| Writers cut by their own timers, and the leader groups segments into epochs | Not built. Segment numbers would drift from epochs, so every blob would need runs, and an aligned epoch would have no barrier. |
| A fixed number of open barriers | Not built. If commits are slower than the interval, every epoch queues behind that many others. |
| Replicate the barriers' times | Not built. A barrier's number matters only to each writer's own segments, and its plan is replicated already. |
| **Open the barriers of 500 ms after the oldest, and at most 16** | Kept, for intervals of up to 250 ms at level 0.6. Longer ones keep one barrier, so that an urgent one need not wait. |

No Raft command changed. Epochs commit in order, one at a time, and each segment keeps its own `PhaseTracker`.

## Design

- **Each commit plans one more barrier,** so its announcement shares the reply that names the epoch's blobs. After a stall, nothing is planned until the oldest open barrier is
  within 500 ms, and the next barrier then covers the skipped ones.
- **Every routine call waits for the next report.** Before, it waited only 50 ms past the barrier, and the median report took 75 ms, so most checkpoints had two or three exchanges.
- **Sink tasks poll two epochs ahead** (`HeadPolls`). A report can leave just before a commit, and the poll that follows that commit could not wait for the next report.
- **A writer subtracts a response's delay** from its barriers. The response carries the leader's clock, and the fastest earlier response gives the offset. The correction is at most 100 ms.

## A new leader

[Adoption](writer-adoption.md) relied on one open barrier. Now the leader need not know what its predecessor issued.

| Trap | Solution | Planted fault |
|---|---|---|
| Only the former leader has several reports of a writer | The writer keeps those of all open barriers, and each response says which are missing | `repeat-only-last-report` |
| Writers have cut barriers that the new leader would issue much later, as after a raised interval | A poll or a report of an adopted writer opens the barriers through its own, within the bound of 16 | `ignore-inherited-barriers` |
| One barrier that covers the failover would put the schedule 500 ms behind the writers' cuts | The overdue barriers of 500 ms are opened singly, with their own due times | |
| An epoch takes a group's later segments | Only those through its own number | `commit-segment-of-later-barrier` |

Late groups are still replaced at a change of leader. A new plan still skips only two epochs, which no reader relies on: blocks carry their generation.

## Measured

This change was not measured by itself at full size, because the leader's machine was the first limit there. [follower-relays.md](follower-relays.md) has the runs with both.
In the simulator, reports that all take 250 ms skip no barrier at 40 to 120 ms.

## What failed

- **Polls ahead waited in the leader's queue** for a mean of 78 ms at full size. The queue served 32 calls in each pass, and one relayed batch has more, so it settled at eight passes. They now skip it.
- Releasing only the polls whose epoch was committed also held those that wait at an order barrier. `OrderBarrierTest` found it.

## A status that said `backpressured` far below the cap

A writer's credit was at most the room less what the others held. When the room shrank by more than one share, which is under 1% with 120 writers, every writer got none until the others had confirmed
their lower limits. The successors of one replaced group had the same problem: the first took all its credit. A writer now keeps its credit up to its share, and new writers divide the rest.
Both causes were found by reading and shown in `CreditTableTest`. That they caused the 19 samples at full size is not proven.

## A spurious election under overload

The scenario `overloaded-election` now has one. If the deposed leader goes on answering for up to 3 s, 2 of 200 seeds have a false recovery, because some workers stay with it. Rows stay right.
A real leader resigns within 700 ms, so the scenario uses that bound. Two fixes for the longer time failed and were not kept: counting a worker's probe as its arrival (the same 2 seeds),
and following a probe's answer even after the deposed leader has answered (4 seeds, because a majority then moves first).

## What remains

Each epoch is its own Raft entry, so the epochs behind a stall or a failover commit one after another, at 25 to 60 ms each. One entry for all that are complete would shorten that tail.
