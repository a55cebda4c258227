# A new leader adopts the writers

## Problem

Every change of leader started a new generation: all writers dropped their open epoch and reopened their sources. With 120 workers that took 1.1 to 1.8 s of a failover, and every split was sent again. The leader did this because it could not know which barriers its predecessor had issued.

It can know. One checkpoint is open at a time, so the only barrier that any leader can have issued is that of the next epoch. ([Several are open now](planned-barriers.md).)

## Design

A leader adopts a generation that has a checkpoint and covers the present splits and columns. The checkpoint proves that the start phase finished. No Raft command changes. Adoption needs feature level 4, because earlier workers do not repeat reports.

| Trap | Solution | Test |
|---|---|---|
| Only the former leader has a report | Each poll response says whether the open checkpoint lacks the writer's report. The writer keeps its last one, and repeats it unless it is in flight. | Planted fault `omit-repeated-report` |
| Credit limits count from the start of the generation | The assignment carries the range's saved bytes, and each poll echoes them. The leader subtracts them from the saved bytes at the adoption. | `forget-adopted-bytes` |
| Writers hold credit that the new leader does not know | No limit rises until every writer has polled | `WriterAdoptionTest` |
| A worker that has not polled looks failed | Failure detection, rescales and the deadline wait for the workers | `fail-unknown-workers` |
| A closed writer would start again in the same generation | An adopted assignment never starts a writer, and has no splits | `WorkerTest` |
| An abort is not replicated, so a writer may be closed | Heartbeats list the assigned writers that do not run. The leader recovers at once, and blames nobody. | `WriterAdoptionTest`, `WorkerTest` |
| A new leader trusts no blob that it has not seen grow | A blob node keeps the first blob id of its run, and its inventory marks damaged replicas | `WriterAdoptionTest` |

The first blob id has a trap of its own. A deposed leader's next blob id can be too low, which was harmless while only that leader used it. A node now gets the id only after a majority has confirmed the leader.

`WriterController` was split first: `WriterGroupManager` plans and adopts, `CheckpointPipeline` schedules and commits, and `PendingCheckpoint` holds the reports.

## Options that lost

| Option | Why not |
|---|---|
| A closed writer sends one notice | It would go to the leader that has just fenced it. Heartbeats carry state, so the next leader gets it too. |
| Faster blob heartbeats after a failover, instead of the first blob id | 110 nodes at 50 ms are 2,200 requests a second, when the leader has least time |
| A flag on each replica that has grown in this run | It says nothing about a standby blob that has no replica yet |

## Measured

`system-tests/fault-test failover --rate 1000000 --roles COORDINATOR --faults KILLED,FROZEN --repeats 2 --offset-ms=-30`, on an idle 32-core machine with 3 workers and 400 actors, three alternating runs. Every run verified its rows. The coordinators were not pinned to one core, and the host delayed the processors of the first pair.

| | `8f9e56d6` | `1b25d26e` |
|---|---|---|
| Writer restarts in 12 changes of leader | 36 | 0 |
| Longest checkpoint after a kill, ms | 821, 931, 698, 721, 789, 808 | 971, 638, 551, 671, 626, 468 |
| After a freeze, ms | 1,318, 1,046, 708, 767, 899, 1,230 | 696, 683, 793, 746, 808, 771 |

## What failed

- The simulator first missed `omit-repeated-report`. The leader must fail between two reports of one checkpoint. Delaying one report by 300 ms was not enough, because the time of the fault was not drawn uniformly, and so seldom followed a barrier.
- Two planted faults were not caught in 900 seeds each, and were removed: raising credit before all writers have polled (`ordinary`), and starting an adopted writer (`stale-answers`). `AdoptionRaces` now scripts them, and catches `raise-credit-before-all-polls`, `start-adopted-writer`, `omit-closed-writers` and `distrust-adopted-blobs`. The first two are caught by checks of the polls, and not by a wrong row.
- A frozen worker and a slow commit did not expose `omit-closed-writers` in 200 seeds. The script now gives the aborting leader's answer itself.

## Lost allocation replies

A writer's allocation request names the highest blob id that it has received. The new leader repeats the later blobs that its predecessor allocated, and they become standbys. Flink and embedded writers do not get them; `OrphanBlobs` closes theirs if a node is drained or lost.

`HandoverTimer` keeps its wait. It saves no rollback any more, but it lets the election run between two barriers.
