# Review of the tests that changed after release 0.5.0

A model reviewer read every hunk that removes a line from an existing test, checker, invariant or planted fault (`60c50923..ed0c8685`), and ran nothing. The rename of *cut* in `60c50923` was not read. The reviewer wrote the changes in the four rows from `QueryModelIT` on, so another model has reviewed those.

| Test, invariant or planted fault | Change | Verdict | Wrong behavior that now passes | Smallest tightening |
|---|---|---|---|---|
| `count-reports.patch` | Also lets `EpochCommitter` commit with one punctual group, and changes `WriterController` | **LESS STRICT** as evidence | The `EpochCommitter` hunk alone commits an incomplete epoch, so a catch no longer shows that the simulator detects a count of reports. | Done: that hunk now waits for the groups that have reported, which changes nothing by itself. Ordinary seed 7 catches the count. No separate early commit is planted. |
| `NodeHealthTest`, `WriterMonitorTest`: a repeated failure | The probation must now end each time that a job needs the worker. A catch-up that keeps it lasts 25 checkpoints, not 80. | **LESS STRICT**, by a design decision | A needed worker that keeps failing costs any number of rollbacks. At the reviewed commit, `guarantees.md` and `node-health.md` still promise two. | State that condition in both. |
| `CatchUpBalancerTest` | `isLessThan(1.35 * FLOOR_SECONDS)` became `isLessThanOrEqualTo`, without a stated reason. | **LESS STRICT**, narrowly | A catch-up that takes exactly the limit | Recorded in [writer groups](writer-groups.md#what-failed): 0.5.0 reaches it too, at six of eight positions of the hot vnode. |
| `CombiningTest` | The test of too many keys lost its bound on writes, and the test of early commits was deleted with the passes. | **LESS STRICT** without runs; `CombinedRunsTest` halves the bound with them | At feature level 0.5, or while no run can be stored, a sink task writes each key any number of times. | Bounded at 0.9 writes a row and 1.1 reads of the log. Still less strict: it makes 13,900 writes for 800 keys, where passes made under 2,400. |
| `KafkaKeyOrderModelIT.tableEqualsTheModelAfterProducersWithBothCounts` (added and changed within this range) | After a failure, `3ecafaf0` made the refusal of an unsharded job's update optional, for both producers. | **LESS STRICT** than its first version | A missing or needless refusal. No wrong row passes: only the named keys are reloaded, and the table must equal the model. But no unsharded seed must reach the refusal. | Require the refusal exactly if the saved offsets include a late record. |
| `ChainedEngine` | Passes a store id | **LESS STRICT**, narrowly | A fault of an application without a store id at a random crash. `OwnershipIT` has only scripted ones. | Crash some seeds without one, after the first checkpoint. |
| `BlobWatcher` | A deleted block without a known committed copy is excused if a later generation has started at or before its first row. | As strict without `max_barrier_wait`. A listed copy is never excused, and a replay of saved rows fails the check of the sink. | With `max_barrier_wait`, a block's segment number can be below its epoch, so a deletion between the two passes. No CI test gives the fault test that option. | Done: a deletion also names the last row of each split, whose epoch the sink's table shows, and `LateWritersIT` runs in CI. With a wait, a resent block counts as undecided until a listing has shown that segment of its writer. |
| Invariant `PhasesNeedPlannedActors` | Compares each actor's generation, follows `ReplaceGroups`, and has another rule for an epoch with late groups. | Stricter for a whole epoch | The new rule does not compare a report's log or kind, nor whether the wait had ended. | Done for the log and the kind. The end of the wait is not checked. |
| `CheckpointOwnershipTest`, `CancellationIT`, `BatchDecoderTest` | Expected failures became assertions of a refusal, or moved to `MarkerCheckTest` in a narrower form. | As strict, for a changed requirement | None. The first still shows a restore that fails; `PredecessorRestoreIT` requires the earlier refusal. | |
| `OldestRollingUpgradeIT`, the scenarios from level 0.4, and the tests of running at levels 0.3 and 0.4 | Deleted, or moved to level 0.5 | As strict, for a changed requirement | None: `FeatureLevelTest` requires that no job runs there, and the stored data of every release is still opened. `RollingUpgradeIT` gains TLS. | |
| `CheckpointTest`, `WriterPollTest`, `HandoverTest`, `PlannerTest`; `BarrierWindowTest` and `CoordinatorClientTest`'s background client | No epoch is skipped; low credit is 256 KiB, not 1 MiB; the warm-up has 4 s for more rows. The deleted tests went with their code. | As strict, for changed requirements | None | |
| `AdoptionRaces`, `SparseJobFaults`, `FaultInjector`, `SteadyLoad` | The same calls get the same delays, at the host. A trigger also matches within an exchange. Only the new scenario awaits each status. | As strict | None | |
| Scenario `pipelined-passes`, and `end-passes-at-rescale.patch` | Replaced by `runs`, with the same salt and seed count, and two new faults | As strict, for a changed design | None | |
| The other 17 planted faults | They follow moved code, and plant the same faults. | As strict | None | |
| Valkey's `LargeVnodeTest`, `ServerFaultTest`, `SumCountsTest`, `ScriptCutter` | Run at both levels, and expected failures became assertions. | As strict or stricter | None: `ValkeyModelIT` still requires that connections are closed within commits. | |
| `CombiningEquivalenceIT`, `KafkaKeyOrderModelIT`, `AvroFastPathTest`, `ScriptedSink`, `OwnershipIT`, `PredecessorRestoreIT`, `DefaultValueTest` | More cases and assertions; the former cases remain. | Stricter | None | |
| `QueryModelIT`, `ValkeyModelIT` | Groups that may have `last` use `retractions: trust` in a log with retractions. | **LESS STRICT** in coverage; the comparison of the tables is unchanged | A false stop of `retractions: check` on groups that include the key, also in a sharded Valkey sink | Done: both now run `check` on such groups with sums and statistics. No model runs `last` under `check` in a log with updates; `QueryEvaluationTest` has four such cases. |
| `SqlGroupingContract` | Two expected failures became a stop, its remedy and the exact result. The one for `last` was deleted. | As strict or stricter | None. The deleted one passed a retraction directly to the sink, which now gets it only under `trust`; the models assert that result. | |
| `SqlKeyOrderContract` | An expected failure became a stop, and a commit after an acceptance or a barrier. | Stricter | That commit could skip its row, because the table is not read afterwards. | Done: it is read. |
| `SinkFailureTest.abortsHungCallsAndResumes` | A further step of 2 s and an assertion | Stricter | None: the later assertions are unchanged. | |

## Reviews of the tests that changed with planned barriers, windows and sharding by group

Each change was read by someone who had not written it.

| Change | Finding |
|---|---|
| The new scenario `overloaded-election` | **Weakened after failures.** With a deposed leader that answers for up to 3 s, 2 of 200 seeds had a false recovery. The scenario now bounds that time to 700 ms. It is a known issue. |
| `RunConverterTest` | One assertion had become weaker, and was restored. |
| `QueryModelIT` | The new default had moved its sinks off `shard_by: vnode`. They name it now. |
| `SlowBrokerTest` | It failed once under load, probably because the broker had not stopped yet. It now waits for the stop. The cause is not proven. |
| The scenario `shuffle` | It raises the cap once the faults end, after a seed had timed out at a cap of 808 bytes. |
| Valkey's commit, hedged reads, the health tests, the window models, the catch-up | No lost strictness. |
