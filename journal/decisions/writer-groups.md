# Writer groups

## Problem

In 0.5.0 a job had one writer generation. Each fault, exclusion or return of one worker fenced all writers, closed all blobs and moved every range.

| Load | Measured on 0.5.0 | Cause |
|---|---|---|
| Ten workers at 80% load, one frozen every 2 s | 16% of the peak saved, while no checkpoint exceeded 1.3 s | Each fault cost about 1.7 s of the whole cluster |
| Six workers, each frozen for 2 s every 48 s | One worker left, and a save delay of 47 s and growing | A repeated fault got 90 s of probation, exempt from the limit of one third |
| One of 400 partitions with 20% of the rows | 12 s behind after 45 s | Every worker got the same number of actors |
| Four pausing workers among 120 | Twice the freshness p99 | Every epoch waited for every writer |

## Options

| Option | Why it lost or won |
|---|---|
| Writers continue across generations, and checkpoints still wait | Built first, and still the default. It keeps the aligned checkpoint. |
| A replicated plan omits the late writer | A plan that is chosen after the reports makes "exactly the planned actors" empty. One that is chosen before them needs a second round, which has its own late writers. |
| A committed epoch for each range | Changes every reader of the committed epoch. Coordinated sinks and order barriers would still wait for the minimum. |
| A phase for each group; an epoch commits the finished ones | Built as `max_barrier_wait`. Blobs, indexes and readers already allowed several segments in an epoch, for external writers. |

The second and third were rejected on paper.

## Design

- **A whole plan shares one generation,** through the old `StartGeneration`. `ReplaceGroups` gives each new group its own, because a worker may get several. The first version gave every group its own, so a new job on 120 workers began at generation 120, and both commands had to skip epochs. Level 0.5 is now the same code, in which every fence takes all groups.
- **No epoch is skipped** while a group continues. A new group's first segment is the log's next epoch, and it ends at once if that barrier is open.
- **A fence is not replicated,** so a fenced group keeps its credit until its replacement has been applied. The next leader may adopt it.
- **One command is in flight.** After a failed one, which may still be applied, all groups are replaced.
- **A new leader replaces late groups,** and those without a checkpoint. The others can have only the next epoch's barrier, so [adoption](writer-adoption.md) is unchanged, and a writer still keeps only its last report. The alternative, a queue of reports in each writer, would save one restart of a slow group at a change of leader.
- **Reports of single actors still count.** The first version required one report for a whole group, as workers send it. `StaleReportsIT` sends 400, so each segment kept its `PhaseTracker`.
- **Replicas are verified for each group,** without a waiting state. A lost extent fails its group, and an unconfirmed one makes it late.

| Trap of late groups | Solution |
|---|---|
| The input ends without a late group's rows | It ends only in an epoch with all groups. Once all splits have ended, barriers wait for all. |
| The latency hides a late group | A checkpoint completes when every group's committed segments cover its barrier |
| A late segment waits for a long interval | An early barrier follows if the next is over 1 s away. It waits for all, or a slow group would cause one after another. |
| A blob's record grows with each change of lateness | Its writer ends the blob at 16 runs |
| A consumer's watermark passes late rows | Refused for every consumer, because the leader cannot know which one has watermarks |

## Plans

A lost range is divided among the least loaded workers, in parts of about a sixth of a worker's load. Each part needs its own blobs and fetches, so smaller ones cost more than they balance. A returning worker takes the newest groups first, which restores the former plan. A joining worker splits running groups only until it has 75% of the mean load.

A worker that is behind [gives splits away](plans-follow-load.md). The measurements below precede that design.

With fewer than three actors for each worker, moves are too coarse, and a new plan wins if it is 1.25 times better.

## Measured

Each figure is one run, on six cores of a busy machine, with a Kafka source of 400 partitions. Every run checked each card's count and sum. 0.5.0 was not run beside them; its figures above are from another layout of cores.

| Load | Version | Result |
|---|---|---|
| Ten workers that share two cores, at 80% of their peak, with one frozen for 2 s every 2 s | Groups, with loads of seconds and probes every 0.5 s | 71% of a peak of 560,000 rows/s, and a save delay that grew to 3.9 s |
| The same | Loads of minutes, and probes every 2 s | Keeps up: 82% of a peak of 707,000 rows/s, and a save delay of 2.0 to 3.3 s |
| Four one-core workers at 1.8M rows/s, with 25% in one partition | The same | **Missed.** No plan changed, and the partition was 22 s behind after 45 s. |
| The same | A trial (`1d2f4884`, removed again), in which 1.3 times the mean load also counts as saturation | One move, only after 32 s. The lag then fell from 19.5 to 15.7 s within 10 s. |

The two changes of the second row were not measured apart. The hot worker was 83% busy, and probably never counted as saturated, because its actor looks drained while a fetch is in flight. Why the trial moved so late is not known; single epochs below the threshold restart its 3 s.

Not measured: repeated freezes of every worker, and any real run with `max_barrier_wait` apart from one fault test.

## What failed

- Loads of the last 3 to 6 s made bad plans. During a catch-up they show who got the processor, and equal workers got 24 to 69 of 400 partitions. Plans now use one to two minutes, and only an overload uses seconds.
- The first overload rule fired during a burst, in which a few workers had caught up. It now needs half of the workers to keep up.
- A worker's assignments were kept by log id, so its second group replaced its first. The simulator found it in its first seeds.
- With two workers, the returning one took the other's original group. `FaultsRestartNoOtherGroup` found that.
- The fault test reported a deletion before the sink's commit. The blob held only segment 396 of a group that was fenced at epoch 394, and the check took every block with a committed epoch's number for saved. It now ignores a block only if a later generation has written the same row.
- `CatchUpBalancerTest` passed on 0.5.0 by the position of its hot vnode: 23.4 s there, and 26.9 or 27.0 s at seven other positions. The new plan gives 27.0 s there too, which is exactly its limit.

## Health code

Deleted: the exemption of repeated failures from the limit of one third and from a shortage, the distinction between catching up and falling behind that served it, and the health model's request for a new plan. [Later deletions](plans-follow-load.md#health-code) removed the weights.
