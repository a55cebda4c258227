# Plans follow the load, and change little

## Problem

With [writer groups](writer-groups.md), a partition with a quarter of the rows still shared its worker with 99 others, and was 22 s behind after 45 s. A worker gave splits away only if an actor never drained its input, and a Kafka actor looks drained while it waits for a fetch. At full size, a source backlog of 10 s of work took 29 s, and two workers were excluded for falling behind.

## Options

| Evidence | Why it lost or won |
|---|---|
| 1.3 times the mean saved load (`1d2f4884`) | Moved after 32 s. Saved bytes show what a worker can do, and not what it has to do. |
| Count a blocked Kafka actor as saturated | Not built. One bit does not say which split to move, nor which of many saturated workers will finish last. |
| The lag that the source's monitor measures | Not built. It is up to 5 s old, and each measurement fetches a record of every partition. |
| **Each split's unread rows, in the writer's poll** | Built. Kafka's reader knows them from its last fetch, so they cost no request. |

## Design

- A worker is *behind* once it has had over half a second of unread rows for about 3 s. Its saved rate is then its capacity, which replaces the weights of the health model.
- It gives splits away if it needs a quarter and 2 s longer for its unread rows than all workers together. So a burst that all drain alike moves nothing.
- The plan is for each split's unread rows plus 3 s of its saved rate. After 3 s behind, that sum is at least the true input.
- Each overload makes the next wait 1.3 times as long, up to 2 minutes.
- A source that counts nothing, such as a file, still has the saturation bit, which stands for an assumed number of rows.

| Change of a plan | Restarted before | Now |
|---|---|---|
| A rescale of a sink | All sink tasks | Those of the shards whose number of sink tasks changes, unless their vnodes stay. From 400 to 520 actors on 80 shards, that is none. |
| An added split | All groups | The group of its range |
| Too many groups | All | Adjacent pairs, while no worker exceeds 1.25 times the mean load. All restart only if over three for each worker would remain. |

These three are checked by unit tests and the simulator, and were not timed.

## Measured

**One run each,** with a Kafka source, and with each card's count and sum checked.

| Load | Conditions | Before | After |
|---|---|---|---|
| 1.8M rows/s, with 25% in one of 400 partitions | Four one-core workers, six cores of a busy machine; before the weights were deleted | 22 s behind after 45 s, on another day | One move after 7 s, at most 6.6 s behind, and under 1 s from about 25 s on |
| A backlog of 60M rows in 16 partitions, with 15% in one | The same, and one worker shares its core with a busy loop | Not run | Three moves. The median partition took 27.3 s and the last 30.6 s. |
| Ten workers at 80% of their peak, one frozen for 2 s every 2 s | A quiet machine, `b4055fdf` against `26036dcb`, four scripts side by side | Keeps up, with a save delay of at most 2.7 s | Keeps up at 39% more rows; at most 2.8 s |
| The same, with a wait of 100 ms | The same | Keeps up; at most 3.8 s | Keeps up at 76% more rows; at most 4.7 s, and 2.4 s at the end |
| Six workers at 50% of their peak, each frozen for 2 s every 48 s | The same | Keeps up on 3 or 4 workers, with a save delay of 1 s | The same at 44% more rows |

The higher peaks include cheaper parsing, and are no gain of this design.

**Two runs of the hot partition were invalid,** and first looked like a regression: 2.3M rows/s on five workers ended 25 s behind (33.6 s before), and 3.4M on four ended 17.6 s behind, both without a move. Neither producer reached its rate. A saturated one sends one batch for each partition and request, which gives the hot partition 4.8% of the rows, while the lag is computed from its intended share. That predicts 17.8 s for the second run and 34 s for the earlier version. The 25 s fit a partly saturated producer, which was not verified. So the final code has no valid real run with a hot partition under steady input.

New seeds at `e3991410`: 1,500 each of `ordinary` and `late-groups`, 170 each of `worker-fault` and `late-worker`, and 150 of `runs` passed. Two of 280 of `blob-node-fault` failed, [for a lossy writer](slow-replica.md#at-a-100-ms-interval).

## What failed

- A worker that was behind first counted as having 80% of its rate, so that it would catch up. A lone hot split then always looked faster on another worker, and was passed on in the simulator. A rate above two thirds of the highest now counts as equal, and `LoadFollowingTest` requires that the moves end.
- The first simulated test limited the workers' links to 1.6 times their share. Checkpoints then took over a second, workers missed their deadlines, and the plan did not settle within 90 s. The test now limits the rows that a worker can read. **Links that are nearly full remain a bad case:** a worker that receives a split with a backlog fills its link, and may be excluded for a late report.

## Health code

| Deleted | What covers its case now |
|---|---|
| Weights: their computation, the smaller share before an exclusion, and their use in three planners | The measured rate of a worker that is behind. `degraded` only names a slow worker that cannot be spared. |
| Scores for falling behind, and the four severities | The same moves. A burst or a hot key can no longer exclude a worker. |
| Other processes' CPU use as evidence, its history, and the stricter probe with it | Moves if the worker falls behind, and the rules for late reports and late threads if it delays checkpoints. A contended worker that is less than 40 ms late now stays. |
| All scoring while most workers are behind | The deadline |

The simulator's `worker-fault` scenario, with its 17 faults and unchanged bounds, shows that none is missed; the seed counts are above.

The scores of late reports, the probes and the probation stay. Under the default wait every checkpoint waits for a slow worker, which no cheap move changes, and each was removed in turn by its planted fault:

| Without | Seed of `worker-fault` | Result |
|---|---|---|
| Scores (`ignore-slow-reports`) | 6, a starved worker | Checkpoints of 956 ms for as long as the fault lasts |
| Probes (`readmit-on-heartbeat`) | 6 | The worker keeps returning, with checkpoints of 624 ms |
| A growing probation (`never-extend-probation`) | 8, a flapping worker | 8 rollbacks in 10 minutes, against at most 2 |

**A false alarm that new seeds found.** With 20 to 200 ms of delay on every worker, 7 of 200 seeds excluded a healthy one, and none of 0.5.0 did. A barrier and a report can each wait for the worker's next exchange with the leader, so equal workers differ by more than the 350 ms that the deadline allowed. It now allows twice the peers' delay if recent checkpoints were that slow too, and 300 seeds pass.
