# Review of the tests that changed after release 0.3.0

A wrong test may only be replaced by one as strict. This review covers the existing tests and simulator checks that were changed or deleted from `8f9e56d6` to `0c06de09`, without the renames of `47911c16` to `dfe4cb1d`. It is model-reviewed, independently of the changes. A verdict comes from reading the change against the documented promises, unless it names a run.

Four changes were needlessly weaker and are corrected. One of them had hidden a bug, which is open.

## Simulator

| Change | Verdict |
|---|---|
| `BarriersFollowTheirRows` excuses a commit that a later generation has rewound | Accepted. The vnode is not updated, its rows were once committed, and its stored epoch is checked as before. The exception applied in none of 1,500 ordinary seeds. |
| A rewind with a used number does not count | Accepted. The checker counts the numbers itself, and the earlier rewind stays in force. It applied 6 times in those seeds, beside 535 counted rewinds. |
| A stop at a standby's gap once `--accept-gap` is used up | Accepted. The simulated primary must really lack released rows, and to skip them would lose rows silently. |
| A stop at a standby without progress after a restore | Accepted. To go on could double rows. This exception and the previous one are wider than necessary, because they drop the rewind for the whole sink. But they relax no check of rows, and together applied in none of 1,500 ordinary seeds and once in 1,500 of `restores`. |
| `BlobsUseThreeHealthyDomains` counts from the request's arrival | Accepted. It is stricter for a response within 0.8 s. For a slower one it excuses only health that the leader may not have known when it chose. |
| A coordinated sink's stop is dated by its read | **Tightened.** Only a replicated claim ended the exception, so a sink that wrongly stayed stopped was excused for good. The new fault `keep-stop-after-later-restore` failed 2 of 400 seeds of `restores` without the exception, and none with it. A reported read with all committed rows now ends it. Without the fault, 1,500 seeds pass, and five sinks in them still need the exception. A first version waited for two such reads, and missed the fault. |
| Scenarios have names | Accepted. The salts are the former first seeds, and `SimulationTest` has as many seeds of each kind. A new kind of sparse job changes which seed runs which kind. |
| `StoreReplicas` restores no dropped sink; `CommitsMatchEngineCheckpoints`; new scenarios and coverage | Accepted. They only add faults and checks. |
| `check-planted-faults` selects a scenario | Accepted. No patch was deleted, and each must still fail a seed that passes without it. |

These planted faults are still caught: `commit-partial-epoch`, `store-epoch-of-unwritten-vnode`, `ignore-generation`, `drop-compare-and-set`, `truncate-after-rewind`, `forget-first-rewind`, `stop-at-failover-after-rewind`, `lower-spread-for-slow-node` and `place-in-one-domain`. So were two temporary ones: the second rewind loses `--accept-gap`, and a failover cancels a pending rewind.

A third, in which a failover cancels a pending `--trust-target`, was not caught in 600 seeds of `restores`. Neither exception for a standby applied in that run, so they are not the cause.

## Kafka and files

| Change | Verdict |
|---|---|
| `KafkaOperationsModelIT` waits for the job before each partition increase | **Restored.** That removed the hardest part of the workload. Each seed now runs with and without the wait. Only without it may a sink ask for `sink accept-order`, and only the listed keys are sent again. All six cases pass. |
| `KafkaTopicChangesIT` drops the job `later`, and no longer reads the table of `paused_job` | **Restored.** Each table is exact, or its sink stops and lists every stale key. A first version required `paused_job` to stop, and failed one of two runs: that job delivered all rows behind a barrier, presumably because it had caught up before its pause took effect. |
| `KeyOrderTest`, `LateKeyMoveTest`, `PartitionerChangeTest`, `KeyLocationsTest` and eight cases of `TopicChangesTest` are deleted | **Partly restored.** Most tested watches, scans and stages that are gone. `KeyPlacementTest`, `SavedOffsetsTest` and `SqlKeyOrderContract` cover their replacements. Seven cases tested code that remains, and are now `OrderBarrierTest`. Six pass. **`addsNoBarrierBeforeAnOvertakenTombstone` fails:** release 0.3.0 refused that update, and it now gets a barrier. It is an expected failure. |
| `SourceOperationsTest` no longer refuses a key in two topics | Accepted. The sink checks it, and `KeyPlacementTest` refuses a sharded sink. |
| Compaction tests take the key from the record key; two tests of sampled keys are deleted | Accepted. Any other `upsert` stops at every gap, which is asserted. |
| The test of a lowered and restored `delete.retention.ms` is deleted | Accepted. It was an expected failure, and is now a stated assumption. The behaviour is unchanged. |
| `AmbiguousInputTest`, `GrowingFileTest` and `ConnectRecordTest` assert the result that was an expected failure | Accepted, for the same reason. These are not fixes. |
| `ClockJumpTest`, `CoarseRecordKeyTest`, `MetadataCheckTest`, `MissingRecordsTest`, `FileUpdateTest` | Stricter: expected failures became assertions. |
| Absent fields in `ConnectRecordTest` and `JsonRecordTest`; letters without content in `SourceOperationsTest` | Stricter. Both now stop, as `AbsentFieldTest` and `DeadLetterTest` assert. |

## Flink and embedded writers

| Change | Verdict |
|---|---|
| `ChangelogModelIT` is split | Accepted. A comparison of the moved methods shows the same counts, seeds and timeouts. |
| Key changes need an option or a `DELETE`; `KeyChangeCheckTest` is deleted; `CutCheckTest` | Accepted. No delete is inferred, the refusal is asserted, and the upgrade guide has the step. |
| A key in two vnodes, or a changed range, no longer stops the writer | Accepted. `EmbeddedWriterIT` asserts the sink's stop and the model. Under shards the writer still refuses, although only a unit test now checks that for a changed range. |
| `HeldRecordStateTest`, `CheckpointOwnershipTest`, `OwnershipIT`, `KeyOrderCheckTest`, `StoredSavepointIT` | Stricter or equal. |

## Sinks

| Change | Verdict |
|---|---|
| Three tests of `inspectTarget` leave `SqlSuccessionContract` | Accepted. `SqlOwnershipContract` covers the other progress table, the unknown sink and the renamed table. |
| A case of `ReplayGuardTest` is deleted | Accepted. The table's own record now makes the claim ask for `deleted_keys`. |
| `PostgresSessionTest` lets a sink write the unrecorded row | Accepted. The same answer is asserted. |
| Other cases of both succession contracts, and `SqlValidRowContract` | Stricter: more cases stop. Messages changed, and the expected rows did not. |
| `SinkSuccessionIT`, `ReplayGuardIT` | Stricter: expected failures became assertions. |
| `MetadataCleanerTest` and `DurabilityTest` set table properties first | Accepted, as a narrower promise. A table from before 0.3.0 needs an upgrade step, and a registered copy needs a declared retention. Both are documented. |

## Coordinator and system

| Change | Verdict |
|---|---|
| `newLeaderRestartsTheWritersAndKeepsTheReaders` is deleted | Accepted. `WriterAdoptionTest` has it for the earlier feature level. |
| `DiskBudgetTest`, `LostZoneBudgetTest`, `StoredFormatIT` | Stricter. |
| `MetadataBudgetTest` commits an epoch first | Accepted. It now requires zero resent splits. A generation without a checkpoint restarts by design. |
| `CatchUpModel` | Accepted. Its constants are the same. |
| `MixedReleasesTest` refuses an application of 0.2.0 | Accepted. The upgrade guide says so. |
| `CardEventJob` reads `machine.core.count`; tests get tags | Accepted. The load follows all cores, as before, and the full run excludes no tag. |
| Node versions in fixtures, `StatusFormatTest`, and changed signatures | Equal. |

## From `0c06de09` to `fcb2a858`

A second model review, also independent of the changes, read these. No test or planted fault was deleted or disabled. One change was needlessly weaker and is corrected. Three cover less than before, each for a reason.

| Change | Verdict |
|---|---|
| `ChainedEngine` uses the library's key mapping, because a sharded keyed sink refuses any other | **Weaker, and corrected in `2fb57f76`.** The checker accepted any fixed vnode for a chain, and no run chose its own vnodes. `HistoryChecker` now checks each row's vnode, and `SeveralSinksIT` has a second run with the same seed and caller-chosen vnodes. |
| `SinkSuccessionIT` drains the sink before it crashes the server | **Narrower, accepted.** A refused connection no longer proves that no commit is in flight. A new case with a closed proxy shows such a commit arriving, and asserts the refusal. |
| The restore case of `KafkaTopicChangesIT` waits for saved rows before the partition increase (a later commit) | **Narrower, accepted.** It tests a restore across a barrier, which only a job that has caught up gets. Its assertions are the same, and `KafkaOperationsModelIT` covers a job that is behind. |
| `SinkTaskMoveTest` ignores the assignment id | **Narrower, accepted.** The protocol defines that id for one term. All other fields are compared, and the kept task still reports. |
| `KeySelectorIT` and `KeyMappingTest` expect other messages | Equal. The same calls are refused, and the unit test now distinguishes the two causes. |
| `JobFileParserTest` and `ChainedSourceFactory` let the source declare its partitioning | Stricter. The job file's statement alone is now refused for a plug-in, which is asserted. |
| `MetadataBudgetTest` lowers its limit from 2 MiB to 640 KiB | Equal. A job reserves less, so the former limit would not be reached. |
| `admitsOneOfConcurrentClustersWithTheSameInput` retries | Stricter. It ignored every exception, and now asserts one commit and five stops. |
| `shortensAReplicaThatExceedsItsClosedBlob`, `VerifiedCommandsIT`, `ManyJobsTest` | Stricter: an expected failure became an assertion, or cases were added. |
| `SinksStopOnlyForALoss`, `DeletionsLeaveThreeReplicas`, `SparseJobFaults` | Stricter: an exception ends earlier, truncations are checked, and adoption races follow the former faults. |
| Four planted faults | Equal. Only paths and context changed. |
| The tags `slow`, `server` and `wall-clock` | Accepted. The full run excludes none. `StaleReportsIT` and `CombiningIT` keep their bounds, on reserved cores. |
| `OwnershipModel` passes its sequences to a claim; the generator of `QueryModelIT` moves; changed signatures | Equal. |

Other changes after `fcb2a858` are not reviewed.
