# Tests that were weakened after a failure

A model read each change that had relaxed a test, and restored the old form or replaced it. The restored forms showed no lost or wrong row, and one stall (`../bugs/flink/checkpoint-exceeds-disk-share.md`). Unless a run is called quiet, 24 cores had a load average of 80 to 190. Seed numbers hold only for the code of that run.

## Simulator

**`ReclamationFollowsCommit` and `BarriersFollowTheirRows`, "ever committed": narrowed.** The original cannot hold once a sink loses commits, because a truncation may be on its way during the loss. For other sinks both forms are equal. But a lost commit excused its vnode for the rest of the seed. The excuse now ends when the log rewinds that vnode, and `truncate-after-rewind` fails at the truncation itself. My first form was too strict: in seed -1000004699 a second failover preceded the claim, which came from timeline 3 while the primary had timeline 4. The rows that the claim reports therefore count.

**`BarriersFollowTheirRows`, a divided epoch: replaced.** A transaction may end within an epoch, at a vnode. The relaxed check did not read what it stored for the later vnodes. After each commit, every vnode of the claim must now hold all rows of its stored epoch. The new `store-epoch-of-unwritten-vnode` fails the first seed; without this check, only a lane's own later stop revealed it, in the tenth.

**`BacklogStaysWithinCap`: narrowed.** A rewind must raise the backlog, and credit outlives it. The rewound bytes were allowed until the writers' next generation, and now only until they are delivered again.

**`NoInternalErrors`: restored in part.** It accepted any `IllegalStateException` of the source, and now only the injected class. It still accepts a stop that asks for `sink rewind` from a sink that the seed has restored, since that stop is the promise. `SinksStopOnlyForALoss` requires of each such stop that the store contradicts the log, and that no rewind has covered the loss yet. `forget-first-rewind` fails seed -283 with it, and none of 1,500 seeds without. A promotion counts as a new loss only if the standby lacks released rows, as in seed 349, where it preceded the skip of an accepted gap. While every promotion counted, a reviewing model's planted `stop-at-failover-after-rewind` passed 5,000 seeds.

**`SavedRowsAreDurable`, two domains: the old test was wrong, and a check is added.** Three domains at each commit would stop all writes during the loss of one of three zones (`zones.md`). Seeds without node faults or small disks still require three. Nothing in the random seeds required the third domain to return. In those that keep a backlog after the faults, `BlobsSpanThreeDomains` now does, and catches `never-restore-spread`. In every seed, `BlobsUseThreeHealthyDomains` fails a placement in two domains if three were healthy from 2 s before it until 1 s after. `lower-spread-for-slow-node` fails seed -283 with it, and none of 1,500 seeds without.

**`DiskPressure`, the deadline: restored, with one exception.** The deadline restarted after every 30,000 bytes, which a wrongly throttled job would have passed. With one deadline of 75 s, 1 of about 4,700 seeds failed. Its job saved 32 rows/s, was not backpressured, and had reached 60% of its limit, so the old test measured the seed's buffer sizes. The deadline now restarts only for a growing job without backpressure in the last 30 s. The 32 s of `CommitReservePacerTest` are the old 30 s and the new start delay of 2 s; its expected bytes are unchanged.

**`DiskPressure`, the engine: restored for half of the engines.** Rows of 3 KB, 30 rows a poll and continuing aborts each passed 100 seeds alone. With a barrier that waits behind all input too, 12 of 100 stalled. Half of the engines now have that original form. One may stall only while status names the cause and its cap is at the maximum, and it must save every row after the simulator has followed the error's advice. The others keep the bounded form, which allows no stall. Their aborts end with the other faults: with aborts, 1 of 2,000 seeds saved too slowly within a limit of 4 KB.

**`VotingFaults`: restored** to 30 to 100 faults. 999 of 1,000 seeds passed. The other, 9000000337, failed after these faults, at the deadline for a leader that loses few packets. After that fix (`../bugs/consensus/lossy-leader-replaced-late.md`), the same 1,000 seeds passed.

**`HistoricalReadsObeyBudget`, a grant at the instant of an update: narrowed.** It may have been decided under the old ceiling, so the original was wrong. It was not checked at all, and must now obey the old ceiling or the new one.

**`EngineRun`, several batches in a tick: the old model was wrong.** `LogWriter.waitForAdmission` waits only for capacity, and has no tick. The deadline was not changed.

**`WorkerFaults`, the packet loss: restored** to a minimum of 10%. 150 such seeds passed.

**The planted faults' first seeds: as strict.** A first seed only shortens the search. Each of the 82 patches was caught by a seed that passes without it; for two, that seed is above 1,000. `ignore-generation` escaped the ordinary seeds for several minutes, and now starts at those with stale answers. A second model, which reviewed these verdicts, found that `ignore-saturation` was not caught: its seeds had up to four workers, and 2 of 100 failed without the patch. They now have exactly two, and a throttle of 170 to 195 in place of 130 to 160, at which the patch was not caught. 1,000 of them pass, and the patch fails the third.

**Three seeds whose model was wrong**, at `e18c759f` unless noted.

- 1090001582, `ReplicasDoNotOscillate`: a move that restored a blob's spread counted as the balancer's, because the blob was deleted before the command. Such a command moves nothing, and is now ignored.
- -1090000462, `DroppedJobsLeakNothing`: a slow call of 12 ms was queued behind minutes of row delays, and did not end when those were cut short. It now ends with them.
- -3100000242, and -3000000034 at `495b3068`, `CheckpointsSettle`: the only writer had left the throttled node just before the fault, and first met it 29 s later, which cost 152 and 56 ms. For faults that only an append reveals, the 3 s after the first append have the bound of the onset, 3 s. Seeds whose writers meet the node at once are checked as before.

**`RowsCommitOnceInOrder`, a coordinated sink's rewind: narrowed.** It allowed each vnode the table's whole row count, and now only its excess over the rewound points.

**The two new invariants, first forms: too strict.** Seeds 406290 and -405974 drained a node between two of its heartbeats, which `BlobsUseThreeHealthyDomains` now sees by the commands that drain or exclude a node. In seed 402594 a late commit undid a restore after the stop, so `SinksStopOnlyForALoss` accepts a contradiction that a claim from before the loss has ended. Redelivery after a rewind excuses no stop.

**`OnlyDegradedNodeIsExcluded`: the old check was wrong.** It demanded an exclusion at a fixed time, however recent the first suspicion was (seed 3101001125). An examination now has until 10 s after that suspicion. Seeds with an earlier suspicion are checked as before.

**`avoidsADelayedOrLossyNodeWithinItsDeadline`: replaced.** It was an expected failure of three seeds, which any change of the schedule ends. [Each cause](../bugs/health/rare-late-avoidance.md) has a unit test.

**The tools.** `check-planted-faults` replays the catching seed without the patch. `simulation/run` exited with 0 if its seeds threw outside the simulation, as after a broken build; it now exits with 1.

**Faults that the simulator lacked.** It now delays drops and sink removals, prepares an engine's checkpoints, and has quiet vnodes under a retention of three minutes. It already replayed other keys, which `REPLAY_CHANGED_KEY` now requires. The random seeds missed `answer-poll-of-removed-sink` in a run of two minutes, so a scripted seed removes sinks while assignments are late. Each seed below passes without its patch.

| Planted fault | Caught by |
|---|---|
| `commit-without-replicas` | `EverySavedRowIsDelivered` |
| `start-writer-twice`, `answer-without-confirmation` | `CheckpointsMatchSource`, `StaleAnswersChangeNothing` |
| `answer-poll-of-removed-sink` | `RemovedSinksGetNoLaterRows` |
| `keep-empty-epochs` | `ReleaseFollowsRetention`, and without it `QuietVnodesKeepNoBlob` |
| `apply-delayed-command` | `CommandsKeepTheirOrder` |
| `apply-delayed-drop`, `apply-delayed-removal` | `RemovalsSpareSuccessors` |
| `ignore-suspect-workers`, `probe-two-blob-nodes` | `WorkLeavesAHalfConnectedWorker`, `StatusNamesOnlyTheDegradedWorker` |

## Process tests

**The fault test's deletion check: as strict while there is a leader.** It now counts each copy within a committed length that the leader has listed (`BlobWatcherTest`). A copy that is committed and deleted between two samples counts too, because the next listing shows that no remaining copy is committed. That needs a leader within two scans of the deletion. With `reclaim-behind-fastest-lane` in real nodes, the run failed earlier, at the delivery timeout.

**The fault test's retention: added.** `SeededFaultsIT` has a run with 60 s. The checker places each deletion one retention earlier, so it also sees a deletion within the retention. Nodes that kept half of it failed with `DELETION_AFTER_COMMIT`. Nodes that kept two thirds passed one run of 60 s with sink outages, so the check is coarse. A run of 240 s with 66 faults and 1,571,706 rows passed before that check was added.

**`FileToPostgresIT`: restored.** Every fault meets the default retention. The test lowers it only for the final check of empty disks.

**`RescaleIT`, the progress rows: as strict.** The old form required every lane to restart, which the design no longer does. The new one requires a third of the lanes, and commits in every vnode.

**`StaleReportsIT`: as strict.** A rescale keeps a coordinated sink's open range, so the exact count changed from 0 to all actors. An unfinished start phase would show 1. Its long timeouts remove a recovery that would end the phase under test; no assertion concerned TLS or followers.

**`RescaleIT`, the missed bound: CPU shortage, and a fault of the test.** The 1,000 ms of ingest delay failed in 4 of 4 loaded runs. In one, ingest was 15 s behind before any rescale, and the measurement began before it had caught up. The test now waits for that, with the same bound. The other three had that wait, and reached 1,481, 1,676 and 5,261 ms; checkpoints before the first rescale took up to 3.6 s in one of them. On 8 quiet cores the delay was 509 ms. The test still needs spare CPU.

**`KafkaToPostgresIT`, the missed bound: not reproduced.** Its only tight bound is 3 s for a checkpoint while the brokers are down. Four loaded runs had 13 to 96 ms. The original log was not kept, so the cause is unknown.

**`ZoneLossIT` and `DegradedCoordinatorIT`: they now assert 3 s.** The cut leader cost 1,710 and 1,721 ms under load. The lost zone cost 207 and 282 ms on 8 quiet cores, where the cut closely follows a checkpoint, and 1,895, 2,628 and 3,868 ms under load. Without a warm-up of ten checkpoints, 3 of 4 loaded runs missed the bound, by up to 5,526 ms.

**`fault-test degraded`: fails at each missed bound.** The period without a fault had no deadlines, and now has. A copy with a bound of 1 s exited with 1. The whole command, 45 minutes on a quiet machine, has still not run.

**`RollingRestartIT`:** unchanged; the system was fixed.

**`BacklogCapIT`: as strict.** Its wait includes a condition that it asserts later, so a job that stops below its cap fails at the timeout.

**`ConnectorIsolationIT`: as strict.** The end of the input raises a job's generation. A restart before the last checkpoint still fails it.

**`LongOutageIT`: unchanged.** The 12 lanes are a change of the digest sink. Its run of 20 minutes has not been repeated at normal priority. The Kafka power loss is the known issue of the lost abort marker.

## Unit tests

**`WriterMemoryTest`: as strict.** The limit concerns retained heap, and further collections free only unreachable objects.

**`TransportTest`: as strict.** It has the production tick. The call of 6 s still outlasts a silent connection, so only pings keep it open.

**`RatisLogTest`: as strict.** The three cases with an election timeout of 2 s assert nothing about elections, and need a stable leader.

**An accepted gap behind an order barrier: added.** `AcceptedGapTest` fails without the exemption.

## Deleted tests

These verdicts come from reading.

| Test | Verdict |
|---|---|
| `LeaderMonitorTest` | Its counters of checks no longer exist. `isolatedLeaderConfirmsNothingAndStepsDownDespiteAppends`, `LeadershipPolicyTest` and the simulator's `STALLED_DISK` and `EVERY_DISK_SLOW` cover the behavior. |
| `CheckpointProtocolIT.unboundedSourceWithoutCheckpointingIsRefused` | The refusal is gone. `jobWithoutCheckpointingFailsAtTheStagingLimitAndOneWithItPasses` covers such a job. |
| `CreditAllocatorTest`, `KeySampleTest`, `TopicIdWatcherTest` | Deleted with their classes. I did not compare their cases with those of the successors. |
| Three cases of `WorkerTest` | They required a connector's error to end the worker, which connector isolation now forbids. Each has a successor. |
