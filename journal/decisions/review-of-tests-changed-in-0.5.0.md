# Review of the tests that changed after release 0.4.0

An independent model reviewer read these changes (`ef07d24c..89b5695b`) and ran nothing.

| Test, invariant or model | Change | Verdict | Wrong behavior that now passes | Smallest tightening |
|---|---|---|---|---|
| The coordinator's `OrderBarrierTest` | `71259b70` rewrote the class, and deleted `holdsAKeyedSinkUntilAllVnodesHaveCommittedTheBarrierAlsoAfterARewind`. No new test in it rewinds a sink. | **LESS STRICT** | `OrderBarriers.getLastReadableEpoch` uses the truncated epoch while a vnode is unverified, so a sink task passes the barrier before another has rewound, and reorders a key. `RowsFollowOrderBarriers` counts lost commits as committed; the model tests reach this only by a race. | Restore the deleted test unchanged. |
| `OmittedMarkerTest` | Requires the repair instead of the stop, and adds a committed transaction and a sink. | **LESS STRICT** for the stop; otherwise stricter | A dead-letter publisher that cannot write the marker continues, so its next marker commits an aborted letter. No test expects the error of `OpenTransactionCheck.findProducerError` any more. `KafkaSinkFaultTest` checks the sink's stop, which is other code. | Add a case whose user lacks `Alter` on the cluster, and expect "wait for an open transaction". |
| Iceberg's `DurabilityTest.leavesAFormerPrimaryOfThePostgresCatalog` | The expected failure "no commit to the former primary" became `hasUnreachableHost()`. | **LESS STRICT** | `CoordinatedCommitter` omits the flag from its poll, so the log releases rows that only the former primary has; or `IcebergConnection` deletes the metadata file that the promoted standby refers to. `SinkCommitTest` scripts the flag, and covers only the coordinator. | Assert `getHostUnreachable()` of the poll in `CoordinatedFailureTest`. Here, enable metadata deletion and assert that the standby's metadata file remains. |
| `KafkaSinkTest.readRows` | Reads to the last stable offset instead of the high watermark, in every contract test that reads rows. | **LESS STRICT** | A fenced or failed connection leaves a transaction open, which blocks consumers and hides any duplicate behind it. The read used to wait for its end. | Use `readStableRecords` only where the test itself holds a transaction open, and `readRecords` elsewhere. |
| `PipelineModelIT` | Reads the row count that times the faults before the Flink jobs start. Adds a restore, a rewind and an update. | **LESS STRICT** in timing; otherwise stricter | If the jobs finish a phase first, the processes are killed while idle, and a loss or duplicate at a crash during writing is not exercised. The wait used to fail in that case. | Hold `IndexSource` before the phase's last rows until the kills, or assert that the saved rows at the kills are below the phase's total. |
| `ReplayModelIT`: start at a time | Starts at the epoch if the product's history makes the time ambiguous. | **LESS STRICT** | A leader omits completion times without any crash, so time starts silently become epoch starts; or `sink add` accepts an ambiguous time. Only unit tests cover these. | In that branch, assert that the time is refused, and that `KILL_LEADER` has occurred. |
| Invariant `BarriersFollowTheirRows` | A vnode needs its rows only up to the end sequence in its claim's verdict. | **LESS STRICT**, narrowly | The end comes from the coordinator, unchecked. With an end that is too low, or given to a sink that replays nothing, a transaction passes under a barrier whose rows it lacks. `limitEpoch` also rounds an end within an epoch down. `checkStoredEpochs` still protects the stored epochs. | When recording an end, require that it is an epoch's end, and that the sink has lost commits and has had a change of options or schema. |
| `SimulatedReader.startSession` | Ends as fenced if it is superseded and a stored epoch exceeds the response's head. | **LESS STRICT**, narrowly | `OpenReader` returns a head below an epoch that was stored before the request, for a reader that is superseded later. The branch also counts as `CONSUMER_READER_FENCED` without a fence by the coordinator. | Record the highest stored epoch in `openReader`, and take the branch only if the head is at least that. Record no coverage there. |
| `StoreReplicas`: gap after a second restore | The gap counts from the first commit of an earlier restore that has no recorded contradiction. | **LESS STRICT**, narrowly | The exception depends on the coordinator's own `hasContradiction`. If it gets a read of the restored table and ignores it, a later restore sets `mayHaveGap`, which permits `--accept-gap` and relaxes `ReclamationFollowsCommit` for the rest of the seed. | Clear `lastRestoredBackup` when the coordinator answers a poll with the restored row count. |
| `EmbeddedCandidateTest` (added and changed within this range) | The refusal above 500 candidates became the discarding of the oldest, with an expected failure. | **LESS STRICT** than its first version, by a design decision | A checkpoint that is stored after 500 later candidates cannot be restored. | None without a change of the product; keep the expected failure. |
| `PostgresFailoverTest.confirmsNothingWhileAHostHasNotReturnedFromAnOutage` | The expected failure "no row on the former primary" became `hasUnreachableHost()`. | As strict, for a changed requirement | None: `WarehouseFailoverIT.failsJobWaitAndKeepsTheRowsWhileAStandbyIsUnreachable` requires each row once on the promoted standby, and a new test requires `false` for a healthy standby. The verdict depends on those tests. | |
| `ReplayModelIT`: release of epoch 1 | Waits for a released row instead of a released epoch. | As strict | None: the other test now requires that epoch 1 is accepted after only an idle vnode's release. | |
| `AddColumnIT` | Computes the undelivered rows by vnode, and checks the job's backlog separately. | Stricter | None: both comparisons are exact. | |
| `PredecessorRestoreIT` | A moved savepoint must be refused and then restored exactly. The cancellation waits for the prepared checkpoint, or checks the refusal's text within ten attempts. | Stricter | None: the replaced test required an unsafe restore. | |
| `PlacementCheckTest`, `SourceJob`, `KeyPlacementTest`, Kafka's `OrderBarrierTest` | `TIED` counts as a rejection. The checkpoint delay is off by default. The other two only gain tests. | As strict | None: `TIED` is a subset of the former `REJECTED`, and a run with one partitioner may have neither. | |
| `KeyOrderCommandsModelIT` (added and changed within this range) | The first added input shares keys whenever the seed permits it. | Stricter | None: the assertions are unchanged. | |
| `SqlKeyOrderContract`, `KeyMappingTest`, `SinkCommitTest`, `FeatureLevelTest`, `BlockEncryptionTest`, `ExamplesIT`, `KafkaSinkTest`'s partition increase, `SourceModelIT`, `ValkeyModelIT` | More assertions, cases or events; an expected failure became an assertion. The shuffle of the earlier events is unchanged. | Stricter | None. | |
| The coordinator's `OrderBarrierTest.holdsNoSinkThatAcceptsAnyOrder` | Replaced: an unsharded sink must wait, and a sharded one must not. | As strict, for a changed requirement | None. | |
| `BlobMaintenanceTest`, `SinkRemovalTest`, `ConsumerIT` | The drop must be refused and is then applied directly; the successor names its other progress table; `consume` gets `--commit-on-write`. | As strict or stricter | None: `RowOutputIT` checks the default for a file and for a pipe. | |
| Invariant `SinksStopOnlyForALoss`; the barrier checks of `SimulatedReader` | Exceptions apply by vnode, an overtaken rewind must be refused, and readers must follow order barriers. | Stricter | None. | |
| `ActorsFollowTheFeatureLevel`, `CheckpointsMatchSource`, `ConsumerSimulation`, `RecoveryCheck` and the other simulator classes | Support for new scenarios. The existing ones keep their salts, seed counts and timeouts. | As strict | None. | |
| Nine planted faults; `check-planted-faults` | The patches follow moved code and plant the same faults. The script permits no fuzz, and can compile them. | As strict; the script is stricter | None. | |
| `RollingUpgradeIT`, `StoredFormatIT`, `StoredSavepointIT`, `StoredRaftLogTest` | Add release 0.4.0. `OldestRollingUpgradeIT` keeps the upgrade from 0.3.0. | Stricter | None. | |
| `StatusFormatTest`, `QueryPlannerTest`, `RateMeterTest`, `StagedCutsTest`, `BatchDecoderTest`, `SqlSinkIT`, `SqlSourceIT`, `KafkaSinkModelIT`, the SQL and Valkey contract subclasses, and the fixtures | Signatures, version strings, stripped query text, and the same timeout on a separate thread. | As strict | None. | |

## Second review

An independent model reviewer read these changes (`51a9f90c..98cd452d`) and ran nothing.

| Test, invariant or model | Change | Verdict | Wrong behavior that now passes | Smallest tightening |
|---|---|---|---|---|
| `SinkRateLimitTest` (added and changed within this range), `ScriptedSink` | Only groups that span vnodes must wait for the rate before their transaction. Other combined changes must be paced. The sink checks only the sum of such groups. | **LESS STRICT** than its first version, by a design decision | A rate-limited transaction of combined keys holds their row locks while it waits. | None without a change of the product. |
| `UnfinalizedIssuesTest` | The expected failure of a loss that is accepted before the finalization was deleted, although a leader of 0.4.0 still accepts one. `3e8d8468` restored it. | Unchanged | None. | |
| `ConsumerIT`, `EncryptionIT` | The input lasts 200 s instead of at most 30 s, which also changes the seed's later draws. `ConsumerIT` raises its final rate in proportion, and requires every fault round. | Stricter | None: the faults, timeouts and exact comparisons are unchanged. | |
| `BacklogCapIT` | Lowers the cap only once the backlog is below half of it. | As strict | None: the wait precedes the outage, and the bounds and rate are unchanged. | |
| `PredecessorRestoreIT`, Valkey's `OwnershipTest` and `ServerFaultTest`, `PostgresSessionTest` | Expected failures became assertions. New cases require the refusal during a restart, and keep the expected failure of a restored sum. | Stricter | None. | |
| `UnreachableHostTest`, `ConnectRecordTest`, `MarkerCheckTest`, `SqlSinkIT` | Short disks must keep the rows; an overlapping delete must stop; a gap counts as a marker only for records that were read before; `HAVING` needs no option, but a filtered changelog does. | As strict or stricter, for changed requirements | None. | |
| `ConnectionLimitTest`, `OptionHistoryTest` | Two expected failures became tests of other designs: admission after a sink's first connection, and a later sink that waits for the replay. | As strict, for changed requirements | None: `ClaimAdmissionTest`, `SqlValidRowContract` and `RewindAcrossChangesIT` check the effects. | |
| `EpochOutputTest` (deleted), `RecordEmitterTest` | `SubtaskWatermarksTest` replaces the former, asserts its expected failure, and adds 300 interleavings. The tests of the second split and of `markIdle` went with that code. | Stricter | None. | |
| `PipelineModelIT`, `KafkaSinkTest`, `SinkContract`, `OmittedMarkerTest`, `SimulatedReader`, `BarriersFollowTheirRows` | Tightened as listed below. | Stricter | None that is new. | |
| `KafkaSinkFaultTest`, `BackfillIT`, `SinkCommitTest`, `PostgresSuccessionContract`, `FileBlobDiskTest`, `WriterMonitorTest`, `TimeBoundIssuesTest`, `DiskBudgetTest`, `WriterMemoryTest`, `SourcePollingTest` | More cases and assertions; expected failures assert their present bounds. `SinkCommitTest` keeps its former input in a second test. | Stricter | None. | |
| Planted fault `ignore-checkpoint-fingerprint` | Also disables the count of verified commands, which detects the same rollbacks. | As strict, for a changed product | None, but no planted fault removes only the fingerprint. | |
| Three other planted faults | They follow moved code. `resume-moved-range-at-truncation` patched a method that was no longer called. | As strict or stricter | None. | |
| The raft simulation | A new scenario delays heartbeats. The delay is zero in the others, which keep their seeds and deadlines. | As strict | None. | |
| `RewindAcrossChangesIT`, `BlobMaintenanceTest`, `HandoverTest`, `PartitionHistoryTest`, `BatchDecoderTest`, `KafkaCluster`, `PostgresServer`, `RenamedTargetContract` and the other fixtures | Signatures, extracted methods, a wait for any sink, more listeners, and `pg_restore --if-exists`. | As strict | None. | |

### Tests that could fail without a bug

The review found three, and read their fixes in `b2f423c1` and `3e8d8468`:

- `PredecessorRestoreIT` found no prepared checkpoint if the cancellation preceded the staging of a cut. It now repeats the job.
- In `SourceWatermarkIT`, a cancelled job could change the next test's counters. It now waits for the job's end.
- `NestedValueTest` needed a JVM in UTC. It now sets the session's time zone.

### The first review's less strict rows

| Row | State in the code |
|---|---|
| The coordinator's `OrderBarrierTest` | Tightened: the deleted test is `OrderBarrierRewindTest`. |
| `OmittedMarkerTest` | Tightened: a user without `Alter` must get "wait for an open transaction". |
| Iceberg's `DurabilityTest` | Tightened: `keepsTheMetadataFileOfAnUnreachableStandby`, and the poll's flag in `CoordinatedFailureTest`. |
| `KafkaSinkTest.readRows` | Tightened: it reads to the high watermark. Only two assertions, during the test's own transaction, read to the last stable offset. |
| `PipelineModelIT` | Tightened: the last quarter of each phase follows the kills. A late kill can still find the processes idle. |
| `BarriersFollowTheirRows` | Tightened: an end excuses rows only at an epoch's end, after lost commits and an added column. |
| `SimulatedReader.startSession` | Tightened: the head must cover the epochs that were stored before the request, and the branch records no coverage. |
| `ReplayModelIT`: start at a time | Tightened: the epoch replaces the time only after a leader kill, and the time must then be refused. |
| `StoreReplicas` | Tightened: the exception ends once a leader has answered a read of the restored table. Seed 73100096 and 500 new seeds of `restores` pass. |
| `EmbeddedCandidateTest` | Tightened: exactly the newest 500 candidates stay restorable, each older one is refused without a saved row, and the discard at the limit is tested again. The expected failure remains. |

## From 11402344 to c9cd2ff8

Independent model reviewers read these changes and ran nothing. "First version" means one within this range, so such a test is no less strict than at `11402344`.

| Test, invariant or model | Change | Verdict | Wrong behavior that now passes | Smallest tightening |
|---|---|---|---|---|
| `PostgresLockContract.commitsARowThatOutlastsTheNetworkTimeoutAtARetry` | The expected failure became a test, also with a deferred trigger. It then began to repeat the second attempt for 100 s after any `SinkException`, because a probe can miss its 3 s under load. | Stricter, but **LESS STRICT** than its first version | An attempt fails as `REJECTED`, which stops a real sink; or the row commits only after several retries. | Done: it ignores only `RETRYABLE` failures. |
| `PostgresSessionTest.limitsTheQuotaToTheSizeOfASessionPool` | The expected failure became a test that fills the pool first. The bound is 3 instead of 5. | **LESS STRICT** in its precondition, by a design decision | The quota exceeds the size of a pool that has never been full. | None without a change of the product. |
| `ConnectRecordTest.rejectsAnEventThatMisstatesItsRow` | A test of the wrong row became an expected failure, whose message must contain that row. | **LESS STRICT**, narrowly | A result that contains the wrong row and further text. | Assert the exact row before the expected failure. |
| `OrderBarrierTest.ordersAMovedKeyAfterItsUnreadSnapshotRow`, `ordersAMovedKeyAfterAnEarlierChunkOfAnUnreadSnapshot` (Kafka) | With the revert of their fix, the first became an expected failure and lost its move to an old partition. The second was deleted. `raisesNoChangeAboveALaterSnapshot` keeps the fault of that fix. | **LESS STRICT** than their first versions | A moved key keeps the row of an unread snapshot, which is a known issue. | Add the move to an old partition to the expected failure. |
| `QueryOperationsIT.keepsASumOfZeroAfterAReplacementThatSelectsNoCount`, `QueryPlannerTest.keepsTheCountsOfASumInTheColumnsOfTheFormerQuery` | With the revert of their fix, the first became an expected failure and lost its `sink update`. The second was deleted with its code. | **LESS STRICT** than their first versions | A replacement confuses a sum of zero with null, which is a known issue. | None without a change of the product. |
| `SqlRetractionIT`: restored jobs of 0.4.0 | The delete of an earlier run's row became an expected failure. The repeated delete now has a whole row; that of an upsert source moved to a run without state. Both restores omit `plan-version`. | **LESS STRICT** than their first versions, by a design decision | A restored second run drops the retractions of earlier rows, which is a known issue. Neither test covers a restore with `'plan-version' = '0.4'` any more. | Run `restoredJobOfRelease04SavesARepeatedDeleteOnce` with that option and an upsert source too. |
| `SumCountsTest.rebuildsTheDeletedHashesOfADroppedJobBesideAnotherJob` | Lost the reloaded null sum, whose reset erased valid counts. | **LESS STRICT** than its first version, by a design decision | That key counts its rows twice. It is a known issue, with the expected failure `countsTheReloadedRowsOfANullSumOnce`. | None without a change of the product. |
| `IcebergIT.commitsEachRowOnceThroughFaults` | Freezes the worker that has the blocked statement's socket, instead of the one that an earlier status named. It needs Linux's `/proc`. | As strict | None: it still requires a blocked commit, a second one after the freeze, and the exact output, with the same timeouts. | |
| `CombiningIT.writesEachKeyOnceAfterAPauseInWhichAColumnWasAdded` | The source stops at the unknown field until the column is added. | As strict | None: the assertions are unchanged, and rows now always follow the column. | |
| `DiskBudgetTest` | Two expected failures became tests with another cap and without their exact limits. `30c0d990` restored the cap of 2,000 and exact limits and reserves in two tests. Two narrower expected failures remain. | Stricter | None. | |
| `PredecessorRestoreIT`, `CancellationIT` | They no longer wait for a reply of a local cluster that has ended. | As strict | None: the job's refusal or cancellation is still asserted. | |
| `WriterMemoryTest.refusesATableWithTooManySnapshotsBeforeItLoadsThem` | 144 snapshots instead of 128. A new test requires that 128 load. | As strict, for a changed requirement | None, but no test covers 129 to 143. | |
| `TableFixture.openStagingSinkTask` | Makes a first claim instead of a repeated one, which no longer creates a table. | As strict, for a changed requirement | None: its callers' assertions are unchanged. The new test of a renamed table covers only the committing sink task. | |
| `EventVersionsTest` | An insert is raised only above its own key's delete, so a later tombstone ends the raise. The expected failure of several partitions now has the three cases that remain. | As strict, for a changed requirement | None: new cases forbid a raise above another key's delete. | |
| `SqlValidRowContract.waitsForTheReplayOfAnotherClustersSink` | The expected failure became tests that the replay stops, and that the later row remains. | As strict, for a changed requirement | None. The later sink still does not wait. | |
| `MetadataCheckTest`, `SavedOffsetsTest`, `PartitionHistoryTest`, `ScanCheckpointsTest`, `StagedFilesTest`, `RestCatalogTest` | An extracted scenario with the default timeout; a discovered partition, beside a new test of the update; longer offsets; another file suffix. | As strict | None. | |
| `MetadataLossTest`, `AddedUpsertSinkIT`, `KafkaTopicChangesIT`, `GrowingFileTest`, `SqlSinkIT`, Valkey's `ServerFaultTest` | Expected failures became assertions. | Stricter | None. | |
| `ReplayModelIT`, `StoreReplicas`, `SinksStopOnlyForALoss`, `EmbeddedCandidateTest`, `DeadLetterTest`, `KafkaSinkFaultTest`, the deadlock test of `PostgresLockContract` | Tightened as listed above, or more cases and assertions. | Stricter | None. | |
| `LogFixture.waitForJob`, `WarehouseFixture.waitForCommit` | The first repeats a failed request within the same timeout. The second also waits for the claims. | As strict | None: an unmet condition still fails. | |
| The simulation; planted faults `commit-partial-epoch` and `answer-poll-of-removed-sink` | A new scenario; the others keep their draws. The patches follow moved code. | As strict | None. | |
| `SuccessionTest`, `ConnectRecordTest`, `OwnershipIT`, `RestoredClusterTest`, `PositionHistoryTest`, `BrokerLogs`, `SourceJob`, `FakeCatalog` and the other fixtures | Moved tests, extracted methods, signatures and formatting. | As strict | None. | |

## From 824e7577 on

Models that had not written these changes read them.

| Test, invariant or model | Change | Verdict | Wrong behavior that now passes | Smallest tightening |
|---|---|---|---|---|
| `SinksStopOnlyForALoss` | Accepts a second stop of the vnodes whose rewind flags the leader has withdrawn. | **LESS STRICT**, for a changed requirement | A withdrawal without a reason, which only `SinkAdministrationTest` catches. Other vnodes and all rows are checked as before. | Require a leader change, a pause, a missing worker or a failing shard. |
| `SqlValidRowContract.ordersTheReplaysOfTwoClustersThatHaveBothLeftTheTable` | The second replay now stops until `--allow-replay`, even in the right order. | **LESS STRICT** on availability, by a design decision | That stop. The rows are asserted as before. | None without a change of the product. |
| `QueryOperationsIT.keepsASumOfZeroAfterAReplacementThatSelectsNoCount` | The expected failure became a test that runs the error's `ALTER TABLE`. | Stricter on values | None, apart from the manual step. | |
| `ConnectRecordTest.rejectsAnEventThatMisstatesItsRow`, the restores of Flink SQL with `'plan-version' = '0.4'` | Tightened as listed above. The latter are in `restoredPlanOfRelease04SavesARepeatedDeleteOnce`. | Stricter | None. | |
| `DiskShareIssuesTest`, `FormerPrimaryTest`, `PostgresSessionTest`, `SumCountsTest`, `EndedTopicTest`, `PositionHistoryTest`, `SqlSecondRunIT`, `PredecessorRestoreIT` | Expected failures became assertions. | Stricter | None. | |
| `SinkSuccessionIT.submitJobWithBlockedCommit` | Its trigger turns off the server's check of the connection, which would end the commit that the tests need in flight. | As strict, for a changed requirement | None: the assertions and timeouts are unchanged. | |
| Three planted faults; `SourceJob`, `SqlRetractionFixture` and a helper of `CancellationIT` | They follow moved code, or were extracted. | As strict | None. | |
