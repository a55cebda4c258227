# Journal

Each entry records a decision, a measurement or a bug, with what was tried and what failed. Entries keep the names of their time: a *lane* is now a sink task, a *cut* an epoch segment, and a *mark* a retention snapshot. `journal/write-index` writes this page.

## decisions

- [The JVM's ahead-of-time cache](decisions/ahead-of-time-cache.md)
- [Files with more than one reading](decisions/ambiguous-files.md)
- [Barrier fan-out at 1,000 workers](decisions/barrier-fan-out.md)
- [Blob disk path](decisions/blob-disk-path.md)
- [Block encoding](decisions/block-encoding.md)
- [Protecting checkpoints during a catch-up](decisions/catch-up-protection.md)
- [Readers fetch only the sections with their columns](decisions/column-sections.md)
- [Parsing one field of many records at a time](decisions/columnar-parsers.md)
- [Combined runs](decisions/combined-runs.md)
- [Combining by key](decisions/combining.md)
- [Start-up time of client commands](decisions/command-start-up.md)
- [Connector isolation](decisions/connector-isolation.md)
- [A consumer's readers are groups of the sink's plan](decisions/consumers.md)
- [Coordinated commit](decisions/coordinated-commit.md)
- [Consensus under the coordinator](decisions/coordinator-consensus.md)
- [Coordinator protocol and metadata](decisions/coordinator-protocol.md)
- [Encoding `COPY` by column](decisions/copy-encoding.md)
- [A worker's cost at a 100 ms interval](decisions/cost-of-short-epochs.md)
- [A dead letter's content is durable before its record is passed](decisions/dead-letter-backups.md)
- [A foreign key makes dead letters only if the user lists it](decisions/declared-foreign-keys.md)
- [Degraded coordinators](decisions/degraded-coordinators.md)
- [Dividing a limit by demand](decisions/demand-shares.md)
- [Disk budget](decisions/disk-budget.md)
- [A dry run prepares the sink's tables and rolls back](decisions/dry-run-of-sinks.md)
- [Blocks are encrypted by section, with keys derived from a random salt](decisions/encryption-at-rest.md)
- [Expressions, statistics and ordered values in a sink's query](decisions/expressions-and-statistics.md)
- [External checkpoints and the Flink sink](decisions/external-checkpoints.md)
- [Fault testing on real processes](decisions/fault-testing.md)
- [A replicated feature level replaces the stop for each upgrade](decisions/feature-level.md)
- [File source](decisions/file-source.md)
- [Finding and fetching a reader's blocks](decisions/finding-blocks.md)
- [Changelogs and unsafe jobs in the Flink sink](decisions/flink-changelogs.md)
- [The Flink SQL connector and the Flink source](decisions/flink-sql-and-source.md)
- [The SQL sink asks Flink for retractions](decisions/flink-sql-retractions.md)
- [Followers relay the periodic requests](decisions/follower-relays.md)
- [Merging partial aggregates in SQL sinks](decisions/grouped-queries-in-sql-sinks.md)
- [Iceberg on S3](decisions/iceberg-on-s3.md)
- [Many active Iceberg partitions](decisions/iceberg-partition-spill.md)
- [Finding an Iceberg sink's progress after other clients change the table](decisions/iceberg-table-history.md)
- [One open Parquet file for each lane](decisions/iceberg-writer-memory.md)
- [Job update and the replay guard](decisions/job-update-and-replay-guard.md)
- [The JSON parser](decisions/json-parser.md)
- [JVM options by machine size](decisions/jvm-defaults.md)
- [Dead letters, lag and several topics](decisions/kafka-dead-letters-and-lag.md)
- [Fetch requests in place of Kafka's consumer](decisions/kafka-fetch-requests.md)
- [A schedule for Kafka fetches](decisions/kafka-fetch-schedule.md)
- [Exact checks of key order and of compaction gaps in the Kafka source](decisions/kafka-key-order.md)
- [Key order when a topic gains partitions](decisions/kafka-partition-growth.md)
- [The Kafka sink's fencing and progress](decisions/kafka-sink.md)
- [A slow Kafka broker delays only its own partitions](decisions/kafka-slow-broker.md)
- [The Kafka source](decisions/kafka-source.md)
- [Checking key order in the sink's transaction](decisions/key-order-check-in-sinks.md)
- [Keys beyond memory](decisions/keys-beyond-memory.md)
- [The Helm chart](decisions/kubernetes.md)
- [Lanes: ownership, boundaries and balancing](decisions/lane-balancing.md)
- [A late writer: roll back all, or hand over its splits](decisions/late-writer.md)
- [A leader that gets slower, and never worse](decisions/leader-overload.md)
- [Assumptions about libraries, and unsafe defaults](decisions/library-assumptions.md)
- [Finding and stopping the nodes of a local cluster](decisions/local-cluster.md)
- [Fewer blobs, and not smaller records, hold a 13-hour outage](decisions/long-outage-metadata.md)
- [500 jobs on a coordinator with one core](decisions/many-jobs.md)
- [Memory budget of a worker](decisions/memory-budget.md)
- [Limits on jobs and blobs in the coordinators' heap](decisions/metadata-limits.md)
- [Missing sink progress](decisions/missing-sink-progress.md)
- [Names and packages](decisions/names-and-packages.md)
- [Writers never infer a delete](decisions/no-inferred-deletes.md)
- [Metrics, the dashboard and inspection](decisions/operations.md)
- [Test suites that run side by side](decisions/parallel-test-suites.md)
- [Fast paths for JSON and Avro](decisions/parser-fast-paths.md)
- [The pipeline benchmark, its peers and the full-size scripts](decisions/pipeline-benchmark.md)
- [A catch-up after a restart](decisions/pipelined-catch-up.md)
- [Several open barriers](decisions/planned-barriers.md)
- [Planned restarts, a larger group and stalled links](decisions/planned-restarts.md)
- [Plans follow the load, and change little](decisions/plans-follow-load.md)
- [Keyed PostgreSQL writes from sorted arrays](decisions/postgres-arrays.md)
- [Updating PostgreSQL rows by ctid](decisions/postgres-row-ids.md)
- [Read path](decisions/read-path.md)
- [Reads yield to writes locally](decisions/reads-yield-to-writes.md)
- [Avro, Protobuf, Debezium and one mapping](decisions/record-formats.md)
- [The fixes of 0.4.0 get a release and a feature level of their own](decisions/release-0.5.0.md)
- [Repair is limited by bytes, not by the number of blobs](decisions/repair-by-bytes.md)
- [Starting a sink at a time or an epoch](decisions/replay-from-an-epoch.md)
- [A catch-up with a restart of all workers](decisions/restart-of-all-workers.md)
- [A restore checks whether a prepared successor was stored](decisions/restore-of-a-predecessor.md)
- [Retention and rewind](decisions/retention-and-rewind.md)
- [Review of the tests that changed after release 0.3.0](decisions/review-of-changed-tests.md)
- [Review of the tests that changed after release 0.4.0](decisions/review-of-tests-changed-in-0.5.0.md)
- [Review of the tests that changed after release 0.5.0](decisions/review-of-tests-changed-in-0.6.0.md)
- [Keeping secrets out of job options](decisions/secret-options.md)
- [Sharding by group](decisions/sharding-by-group.md)
- [Showing dead letters, and renewing certificates and passwords](decisions/silent-harm.md)
- [Simulator](decisions/simulator.md)
- [A sink's query](decisions/sink-queries.md)
- [A slow replica](decisions/slow-replica.md)
- [Contention and timeouts in PostgreSQL](decisions/sql-contention.md)
- [Key order in the SQL sinks](decisions/sql-key-order.md)
- [SQL sinks](decisions/sql-sinks.md)
- [Small commits in the SQL sinks](decisions/sql-small-commits.md)
- [Tables that lose, skip or quote rows](decisions/sql-table-checks.md)
- [Audit of the state machine against release 0.4.0](decisions/state-machine-audit-0.5.0.md)
- [Rolling upgrades start from the previous release only](decisions/supported-upgrades.md)
- [A SQL target records its writers](decisions/table-ownership.md)
- [Blob nodes serve tail reads from memory](decisions/tail-reads-from-memory.md)
- [Progress on every attempt](decisions/transaction-size.md)
- [Transport](decisions/transport.md)
- [A new job is refused if neither side checks its key order](decisions/unchecked-plug-ins.md)
- [Unspent read budget](decisions/unspent-read-budget.md)
- [Valkey's commit: merge in the worker, write in a script](decisions/valkey-commit.md)
- [Valkey's layout, with room for windows, expiry, averages and `shard_by: group_key`](decisions/valkey-layout.md)
- [The Valkey sink, and the split of the sink API](decisions/valkey-sink.md)
- [Valkey's commit: a watched transaction whose last script can undo it](decisions/valkey-transaction.md)
- [Tests that were weakened after a failure](decisions/weakened-tests.md)
- [Windows: one appended row for each group](decisions/windows.md)
- [One exchange for each worker and checkpoint](decisions/worker-exchange.md)
- [Judging workers by their work](decisions/worker-health.md)
- [Warming up a new worker](decisions/worker-warm-up.md)
- [The write path](decisions/write-path.md)
- [A new leader adopts the writers](decisions/writer-adoption.md)
- [One control path for internal and external writers](decisions/writer-control-path.md)
- [Writer groups](decisions/writer-groups.md)
- [Each external checkpoint states its key mapping](decisions/writer-key-mappings.md)
- [Writing without a zone](decisions/zones.md)

## measurements

- [Benchmark method](measurements/benchmark-method.md)
- [Where a checkpoint's time goes](measurements/checkpoint-latency.md)
- [The tail of checkpoints on many machines](measurements/checkpoint-tail-at-scale.md)
- [The load on a one-core leader](measurements/coordinator-load.md)
- [Cost of the correctness fixes](measurements/cost-of-the-correctness-fixes.md)
- [Cost of the fixes of 0.5.0](measurements/cost-of-the-fixes.md)
- [Degraded machines at scale](measurements/degraded-machines-at-scale.md)
- [Two failures of the disk-fault load came from the test machine](measurements/disk-fault-load-failures.md)
- [The cost of a nearly empty checkpoint](measurements/empty-checkpoint.md)
- [Failover under load](measurements/failover-under-load.md)
- [Testing the three failures that appear at scale](measurements/failures-at-scale.md)
- [The full-scale run](measurements/full-scale-run.md)
- [The fraud pipeline at full size](measurements/full-size-pipeline.md)
- [A generator job on 318 machines](measurements/generator-at-scale.md)
- [Speed of the file source and the SQL sinks](measurements/interface-speed.md)
- [The Kafka baseline](measurements/kafka-baseline.md)
- [The Kafka driver starved its own producers](measurements/kafka-driver-starvation.md)
- [The CPU cost of fetching from Kafka](measurements/kafka-fetch-cost.md)
- [Comparing the keyed job with a Kafka consumer](measurements/keyed-benchmark.md)
- [Why a one-core leader collapses after a failover](measurements/leader-collapse.md)
- [LogReader against Fluss's scanner](measurements/log-reader-and-fluss.md)
- [Failover of a one-core coordinator with many jobs](measurements/one-core-failover.md)
- [The whole pipeline's cost on a quiet machine](measurements/pipeline-cost.md)
- [Repeated tests, planted faults and earlier scripts](measurements/repeated-checks-of-0.5.0.md)
- [The default retention's checkpoint tail comes from the disk](measurements/retention-and-the-disk.md)
- [Rows per core-second](measurements/rows-per-core.md)
- [A 100 ms interval on 120 workers: the leader's messages, and `max_barrier_wait`](measurements/short-interval-at-scale.md)
- [What a 50 ms interval costs](measurements/short-intervals.md)
- [Time bounds after the fixes of 0.5.0](measurements/time-bounds-of-0.5.0.md)
- [Where the time goes at full size (`e85b3ebb`, release 0.5.0)](measurements/time-table-0.5.0.md)
- [Where the time goes at full size, with planned barriers, relays and a billion cards (`910a3ed1`)](measurements/time-table-relays.md)
- [Where the time goes at full size, after the leader's redesign and writer groups (`61cb9b16`)](measurements/time-table-writer-groups.md)

## bugs/administration

- [A backfill got the offsets of the sink's former table](bugs/administration/backfill-after-sink-update.md)
- [A backfill got the offsets of a removed sink](bugs/administration/backfill-of-recreated-table.md)
- [A backfill replaced and deleted newer rows](bugs/administration/backfill-overwrites-newer-rows.md)
- [A delayed administrative command hit a later object, or undid a later command](bugs/administration/delayed-commands.md)
- [The PostgreSQL driver printed a refused URL with its password](bugs/administration/driver-logs-url.md)
- [The replay guard took a table under another spelling for a template's copy](bugs/administration/guard-misses-unmoved-table.md)
- [Commands succeeded with incomplete output](bugs/administration/incomplete-output-succeeds.md)
- [Rows were saved after `job pause` and `sink wait`](bugs/administration/job-pause-returns-early.md)
- [A later upsert sink missed a key in two files or topics](bugs/administration/late-sink-misses-key-in-added-split.md)
- [`log rows` printed exchanged blocks under the wrong epochs](bugs/administration/log-rows-accepts-exchanged-block.md)
- [`log rows` succeeded with missing rows after its job was submitted again](bugs/administration/log-rows-of-resubmitted-job.md)
- [A long checkpoint interval falsified all rates](bugs/administration/long-interval-falsifies-rates.md)
- [Nodes of two releases formed one cluster](bugs/administration/mixed-releases.md)
- [A replacement by the command line of 0.3.0 inherited the progress of another query](bugs/administration/old-replacement-inherits-query.md)
- [Three commands gave a wrong error, or failed too late](bugs/administration/operator-command-errors.md)
- [`job update` with an outdated file sent a moved shard back](bugs/administration/outdated-job-file-moves-shard.md)
- [The runbook's password change did not work](bugs/administration/password-change-needs-restart.md)
- [A password with a slash in a URL was stored and shown](bugs/administration/password-with-slash-in-url.md)
- [`sink pause` returned while the target was open](bugs/administration/pause-returns-early.md)
- [A pending `--allow-replay`, or a missing record, exempted later input](bugs/administration/permit-covers-later-input.md)
- [`--allow-replay` had no effect around the upgrade from 0.3.0](bugs/administration/permit-ignored-at-level-03.md)
- [A refused `job update` had applied its other changes](bugs/administration/refused-update-applies.md)
- [A replacement sink stopped at an accepted order](bugs/administration/replacement-forgets-accepted-order.md)
- [`sink add --replace` was refused without the sink's password](bugs/administration/replacement-refused-without-password.md)
- [The replay guard read a standby, missed a progress table, and passed on errors](bugs/administration/replay-guard-blind-spots.md)
- [Three commands replayed rows into a moved table](bugs/administration/replay-guard-moved-table.md)
- [The replay guard did not know jobs that were dropped under 0.1.0, renamed tables or other clusters](bugs/administration/replay-guard-unknown-writer.md)
- [Sharding after the start of vnode offsets stored keys twice](bugs/administration/reshard-after-finalization.md)
- [Sharding after a partition increase stored keys twice](bugs/administration/reshard-after-partition-increase.md)
- [Sharding is refused for a partition increase before all rows of the table](bugs/administration/reshard-refused-after-earlier-increase.md)
- [A rewind lowered the counter `sink_committed_rows_total`](bugs/administration/rewind-lowers-row-counter.md)
- [A second job ignored the first one's vnode offsets](bugs/administration/second-job-misses-vnode-offsets.md)
- [A new sink got epochs that were saved during its check](bugs/administration/sink-add-races-checkpoint.md)
- [With one shard of six down, the status had no time to the cap](bugs/administration/slow-growth-hides-time-to-cap.md)
- [A new leader's status showed unavailable blobs, or hid missing replicas](bugs/administration/status-before-inventories.md)
- [A submission that overlapped a drop skipped the replay guard](bugs/administration/submit-races-drop.md)
- [A benchmark run failed its verification, and nobody recorded why](bugs/administration/unexplained-benchmark-failure.md)
- [A timed-out `job update` took effect after the update that withdrew it](bugs/administration/update-without-changes-fences-nothing.md)
- [`log verify` reported moved replicas as missing](bugs/administration/verify-fails-during-moves.md)
- [`log verify` did not check staged rows](bugs/administration/verify-skips-staged-rows.md)
- [An added versioned sink did not restart the source](bugs/administration/version-column-keeps-writers.md)
- [After `sink update`, a finished sink counted as complete before it reached its target](bugs/administration/wait-after-sink-update.md)
- [`job wait` and `sink wait` succeeded for another job of the same name](bugs/administration/wait-for-resubmitted-job.md)
- [The waits succeeded for a finished job whose table was lost](bugs/administration/wait-ignores-lost-table.md)
- [Sinks copied the wrapped key into their targets](bugs/administration/wrapped-key-in-targets.md)

## bugs/blobs

- [One blob node could acknowledge an append for another](bugs/blobs/append-names-no-node.md)
- [A blob node stayed excluded once the input had ended](bugs/blobs/blob-node-stays-excluded-without-writers.md)
- [The blob table had no limit](bugs/blobs/blob-table-without-limit.md)
- [A checkpoint saved rows whose replicas had been replaced](bugs/blobs/checkpoint-commits-lost-blob.md)
- [A node deleted a replica that the metadata listed](bugs/blobs/copy-deleted-after-unknown-outcome.md)
- [A writer that could not reach one blob node filled the others](bugs/blobs/cut-writer-fills-disks.md)
- [A failed Raft fsync, a restart and a reboot lost every later checkpoint](bugs/blobs/failed-fsync-then-reboot.md)
- [An external job was stuck before its first checkpoint, below its disk share](bugs/blobs/first-checkpoint-below-share.md)
- [A frozen blob node that was alone in its zone delayed checkpoints beyond 500 ms](bugs/blobs/frozen-node-of-small-zone.md)
- [A job stayed throttled behind one full blob node](bugs/blobs/job-stuck-behind-one-full-node.md)
- [With fewer than three usable blob nodes, an open blob stayed at one replica](bugs/blobs/last-replica-of-open-blob.md)
- [A lossy writer got a healthy blob node excluded](bugs/blobs/lossy-writer-excludes-blob-node.md)
- [A lost zone on full disks throttles a job inside its share](bugs/blobs/lost-zone-throttles-inside-share.md)
- [After an accepted loss, replicas that had moved were never read](bugs/blobs/moved-replicas-stay-unread.md)
- [One failed write stopped checkpoints for 10 s](bugs/blobs/one-failed-write-stops-checkpoints.md)
- [A corrupt open blob of an idle writer was not repaired until it expired](bugs/blobs/open-blob-of-idle-writer.md)
- [Saved rows stayed on one replica until the next checkpoint](bugs/blobs/open-blobs-wait-for-checkpoint.md)
- [One blob took half of a node](bugs/blobs/oversized-blob.md)
- [A worker that could not write passed its probes](bugs/blobs/probe-passes-with-two-blob-nodes.md)
- [One refused append kept a half-empty node full](bugs/blobs/refused-append-keeps-a-node-full.md)
- [A blob node that only writers reached counted as complete after a rollback of its disk](bugs/blobs/relayed-node-counts-as-complete.md)
- [A repair could write into a node's reserve](bugs/blobs/repair-enters-reserve.md)
- [Repair chose the same failing target for ever](bugs/blobs/repair-retries-failing-target.md)
- [Resent appends took the space of the minimum limits](bugs/blobs/resent-appends-take-the-reserve.md)
- [A returned orphan blob spanned two failure domains](bugs/blobs/returned-blob-in-two-domains.md)
- [A small loss of disk space in one zone stopped a job for 10 minutes](bugs/blobs/spread-wait-stalls-job.md)
- [A stopped shard fills a job's disk share](bugs/blobs/stopped-shard-fills-share.md)
- [A surviving writer could fill the blob of another writer](bugs/blobs/surviving-writer-shares-blob.md)
- [An outside writer waits for ever for disk space](bugs/blobs/uncommitted-rows-fill-disks.md)
- [A healthy worker was excluded when the blob nodes returned](bugs/blobs/worker-blamed-for-blob-outage.md)

## bugs/consensus

- [After an accepted loss, an embedded writer at the cap hung without an error](bugs/consensus/accepted-loss-hangs-embedded-writer.md)
- [A backup of the coordinators named a backlog that had been reclaimed](bugs/consensus/backup-names-reclaimed-backlog.md)
- [A change of leader exceeded 3 s at scale](bugs/consensus/change-of-leader-at-scale.md)
- [Closing the Raft log could deadlock](bugs/consensus/close-of-raft-log-deadlocks.md)
- [A leader kill took up to 5 s beside a follower that had just restarted](bugs/consensus/cold-follower-delays-failover.md)
- [A keyed sink committed combined rows of lost checkpoints](bugs/consensus/combined-rows-outlive-accepted-loss.md)
- [A clean restart beside a member with a hung disk stopped the cluster](bugs/consensus/departure-goes-to-hung-member.md)
- [A deposed leader logged that checkpoints were lost](bugs/consensus/deposed-leader-logs-a-loss.md)
- [After `force-join` no job ran, and the error's remedy deleted the backlog](bugs/consensus/force-join-leaves-cluster-stopped.md)
- [A new leader gave up because it "reaches 0 workers"](bugs/consensus/held-heartbeats-count-as-unreached.md)
- [A leader with lost checkpoints confirmed commits and fed consumers](bugs/consensus/hold-missed-writers-and-consumers.md)
- [A Raft entry above one packet waits on links that drop large packets (open)](bugs/consensus/large-entry-blocks-raft.md)
- [A leader that was cut from one of three blob nodes never handed over](bugs/consensus/leader-cut-from-one-of-three.md)
- [A leader with a corrupt segment or a short snapshot kept a follower down](bugs/consensus/leader-with-damaged-files.md)
- [A lossy leader was replaced late](bugs/consensus/lossy-leader-replaced-late.md)
- [Members of two releases could apply two commands differently](bugs/consensus/members-diverge-before-finalization.md)
- [A new leader gave work to an excluded worker](bugs/consensus/new-leader-uses-excluded-worker.md)
- [A command above 8 MiB was reported as a change of leader](bugs/consensus/oversized-command-reported-as-leader-change.md)
- [Partial views moved the leadership back and forth](bugs/consensus/partial-views-move-the-leadership.md)
- [A consumer's position in lost checkpoints skipped saved rows](bugs/consensus/position-in-lost-checkpoints.md)
- [A rollback of the coordinators went unnoticed after a change of leader](bugs/consensus/rollback-overtakes-its-evidence.md)
- [A rolled-back leader fenced a sink against the current metadata](bugs/consensus/rolled-back-leader-fences-sink.md)
- [A sink that was ahead of an accepted loss resumed by itself](bugs/consensus/sink-resumes-after-accepted-loss.md)
- [One survey kept a lossy leader in office](bugs/consensus/survey-keeps-lossy-leader.md)
- [Two waits that safety requires](bugs/consensus/waits-beside-a-majority.md)

## bugs/consumers

- [A new encryption key made open readers report corrupt data](bugs/consumers/added-key-stops-readers.md)
- [`consume` committed rows that the next program had never read](bugs/consumers/consume-commits-unread-rows.md)
- [The raise to feature level 0.5 ended every consumer's readers](bugs/consumers/finalization-ends-readers.md)
- [A reader hung after it had committed its predecessor's barrier](bugs/consumers/late-commit-hangs-reader.md)
- [A new reader committed a barrier that a restore had discarded](bugs/consumers/new-reader-commits-discarded-barrier.md)
- [A column named `_seq` replaced a printed row's position](bugs/consumers/position-column-shadowed.md)
- [`LogReader` went on after an exception in `handleBarrier`](bugs/consumers/reader-continues-after-failed-barrier.md)
- [A running reader waited forever after a restore of an idle job](bugs/consumers/reader-hangs-after-restore.md)
- [A superseded `ConsumerJob` overwrote its successor's totals](bugs/consumers/superseded-example-overwrites-totals.md)
- [`sink commit` refused a token after a notice of the JVM](bugs/consumers/token-has-jvm-notice.md)

## bugs/embedded

- [A Flink or embedded writer keeps a node's former address](bugs/embedded/application-caches-old-address.md)
- [After one crash, a job could not write a checkpoint that fitted its share](bugs/embedded/crash-blocks-embedded-job.md)
- [A checkpoint that was given up still committed](bugs/embedded/discarded-checkpoint-returns.md)
- [One commit of many cuts stalled every coordinator](bugs/embedded/large-commit-stalls-coordinator.md)
- [The log discarded a checkpoint whose store write completed late](bugs/embedded/late-store-loses-checkpoint.md)
- [An overlapping instance destroyed the other's stored checkpoint](bugs/embedded/overlap-discards-stored-checkpoint.md)
- [A rejected checkpoint blocked the commit of a stored one](bugs/embedded/rejected-candidate-blocks-restore.md)
- [A restarting application took another job's disk share](bugs/embedded/restarts-take-other-share.md)
- [An application with a store id replaced the checkpoint of one without](bugs/embedded/store-id-replaces-unnamed-checkpoint.md)
- [A log of release 0.3.0 has no record of its key mapping (open)](bugs/embedded/unrecorded-key-mapping.md)
- [A changed writer count added a needless order barrier](bugs/embedded/writer-count-adds-barrier.md)

## bugs/file

- [CSV records that fit the columns and are no rows](bugs/file/ambiguous-csv-records.md)
- [A UTF-8 byte order mark under another encoding gave wrong values](bugs/file/byte-order-mark-under-other-encoding.md)
- [The scan for shared keys ended at a typo](bugs/file/corrected-file-hides-shared-key.md)
- [A padded CSV file with a large first record was refused](bugs/file/csv-large-first-record.md)
- [A CSV record with a surplus empty field was saved with shifted values](bugs/file/csv-surplus-field.md)
- [A trimmed CSV file lost a carriage return within quotes](bugs/file/csv-trimmed-carriage-return.md)
- [A deleted file escaped the scan for a sharded sink](bugs/file/deleted-file-hides-moved-keys.md)
- [Changes of a file that kept its size went unnoticed](bugs/file/file-changes-unnoticed.md)
- [After a change of encoding, a finished file was loaded twice or stopped the job](bugs/file/file-encoding-change.md)
- [Hexadecimal bytes in a file were decoded as Base64](bugs/file/file-hexadecimal-bytes.md)
- [`job wait` passed a finished file that was overwritten](bugs/file/file-overwritten-after-end.md)
- [A recovery started a file's scan again](bugs/file/file-scan-restarts.md)
- [A scan of a file slept between its steps](bugs/file/file-scan-sleeps.md)
- [`job update` from another directory skipped new files and loaded foreign ones](bugs/file/file-update-from-moved-job-file.md)
- [Three regressions of the fixes to the file source](bugs/file/file-update-regressions.md)
- [A file with only a header matched every other](bugs/file/header-only-file-is-replay.md)
- [A stray quote cut the convention scan short, and 1.500 was saved as 1.50](bugs/file/incomplete-convention-scan.md)
- [A second cluster loaded moved files again](bugs/file/moved-file-repeats-other-cluster.md)
- [An update from another directory added unchecked files](bugs/file/moved-job-file-skips-key-check.md)
- [A final Ctrl-Z or NUL padding joined the last text value](bugs/file/padding-joins-last-value.md)
- [Defaults silently decided ambiguous dates, numbers and nulls](bugs/file/silent-file-defaults.md)
- [After the upgrade, a file job refused every further file](bugs/file/upgraded-job-refuses-files.md)

## bugs/flink

- [The cuts of failed attempts fill the backlog cap](bugs/flink/abandoned-cuts-fill-cap.md)
- [A `PRIMARY KEY` that was added at a restore made a grouped sink count each key twice](bugs/flink/added-primary-key-doubles-sums.md)
- [With watermark alignment, the source never read the rest of a finished job](bugs/flink/aligned-source-never-ends.md)
- [A Flink batch job commits twice after a failover](bugs/flink/batch-failover-commits-twice.md)
- [A cancellation lost the rows of a completed Flink checkpoint](bugs/flink/cancellation-loses-completed-checkpoint.md)
- [A job without a checkpoint directory was refused after its cancellation](bugs/flink/cancelled-job-is-refused.md)
- [An engine's checkpoint that exceeds its disk share stops the job](bugs/flink/checkpoint-exceeds-disk-share.md)
- [Closed writers keep their direct memory](bugs/flink/closed-writers-keep-memory.md)
- [A filter in the consumer's query left stale rows in a table in `upsert` mode](bugs/flink/consumer-filter-keeps-stale-rows.md)
- [A lambda mapper wrote every record of a changelog as an insert](bugs/flink/default-operation-ignores-row-kind.md)
- [The jar of 0.4.0 restored a later SQL savepoint without its rows](bugs/flink/earlier-jar-doubles-sums.md)
- [After `job update` reopened a finished job, the Flink source read only some vnodes](bugs/flink/finished-subtask-skips-new-input.md)
- [A restore within an update committed wrong rows after a field was renamed](bugs/flink/flink-changed-record-class.md)
- [A job manager failover during `flink stop` doubled every row](bugs/flink/flink-failover-during-stop.md)
- [A Flink changelog job could not restore with one more column](bugs/flink/flink-held-records-block-restore.md)
- [Each Flink job leaves its class loader in the task manager](bugs/flink/flink-jobs-keep-class-loaders.md)
- [A changelog of named `Row`s failed every restore within an update](bugs/flink/flink-named-row-restore.md)
- [A restore within an update committed wrong rows after a `Row`'s fields were reordered](bugs/flink/flink-reordered-row-fields.md)
- [A valid Flink restore is refused, and stale attempts keep their rows](bugs/flink/flink-restore-refused.md)
- [A refused Flink job was told that its state was outdated](bugs/flink/flink-start-races-commit.md)
- [A key with a London time failed its Flink job when summer time began](bugs/flink/flink-summer-time-key.md)
- [A restore within an update committed wrong rows after two fields of a `Tuple` were swapped](bugs/flink/flink-swapped-tuple-fields.md)
- [A Flink job keyed by a window's start failed at 2,097,152 keys](bugs/flink/flink-timestamp-key-limit.md)
- [A SQL query with `HAVING` failed beside an upsert sink](bugs/flink/having-fails-beside-upsert-sink.md)
- [After a task manager's crash, an idle source completed no checkpoint](bugs/flink/held-grant-blocks-checkpoints.md)
- [With an idle timeout, windows still lost the rows of a catch-up](bugs/flink/idle-source-loses-window-rows.md)
- [The end of a Flink input turns an update into a delete](bugs/flink/input-ends-within-update.md)
- [The SQL sink wrote a part of a rejected `json` value to Flink's logs](bugs/flink/invalid-json-value-is-logged.md)
- [A join with a further condition never retracted a row that stopped matching](bugs/flink/join-condition-keeps-rows.md)
- [A steady flow of key changes fails a Flink job](bugs/flink/key-changes-fail-job.md)
- [The record of key mappings missed moved keys, and refused unchanged ones](bugs/flink/key-mapping-records.md)
- [The Flink sink reorders a changelog without a key](bugs/flink/keyless-changelog-reordered.md)
- [A Flink job replaced a checkpoint that was stored after its start](bugs/flink/late-metadata-file-is-missed.md)
- [After a savepoint was moved, a restore of its predecessor discarded the savepoint's rows](bugs/flink/moved-savepoint-loses-rows.md)
- [A run without its predecessor's state moves keys without a barrier](bugs/flink/new-run-moves-keys.md)
- [On Flink 2.3, a delete failed a SQL job with a `NOT NULL` column](bugs/flink/not-null-column-fails-delete.md)
- [A copy with the plan of 0.4.0 cannot move from Flink 1.20 to 2.3](bugs/flink/old-plan-blocks-flink-upgrade.md)
- [A refused embedded checkpoint passes at the next attempt](bugs/flink/refused-cut-passes-on-retry.md)
- [A refused Flink job commits its savepoint first](bugs/flink/refused-job-commits-savepoint.md)
- [After a restore with reordered columns, the SQL sink saved retractions with swapped values](bugs/flink/reordered-columns-wrong-retractions.md)
- [A restore that added a normalizer dropped the deletes of earlier rows](bugs/flink/restore-adds-normalizer.md)
- [A restored second run dropped the retractions of earlier rows](bugs/flink/restore-without-plan-version-drops-deletes.md)
- [A restored SQL job of 0.4.0 saved repeated deletes](bugs/flink/restored-plan-repeats-deletes.md)
- [A `retract` table with a `PRIMARY KEY` never removed rows that a filter had removed](bugs/flink/retract-source-drops-removal.md)
- [A second application discards a stored checkpoint](bugs/flink/second-job-discards-checkpoint.md)
- [The SQL sink dropped the retractions of keys that an earlier run had written](bugs/flink/second-run-drops-deletes.md)
- [A second SQL run saved a repeated delete twice](bugs/flink/second-run-repeats-deletes.md)
- [With `sink.parallelism`, the SQL sink saved a key's rows out of order](bugs/flink/sink-parallelism-reorders-keys.md)
- [The keys of a sole embedded writer are not checked](bugs/flink/sole-writer-keys-unchecked.md)
- [The Flink source stalled on a backlog with Flink's default memory](bugs/flink/source-exhausts-direct-memory.md)
- [A Flink source without checkpoints waited forever at an order barrier](bugs/flink/source-without-checkpoints-waits-forever.md)
- [A stored plan ignored the options that its refusal asked for](bugs/flink/stored-plan-ignores-options.md)
- [A Top-N with its rank, keyed by the ranked entity, never retracted a displaced row](bugs/flink/top-n-keeps-displaced-rows.md)
- [With a state TTL, the SQL sink dropped a Top-N's delete](bugs/flink/top-n-with-ttl-keeps-deleted-row.md)
- [An upsert sink that is added within an update deletes the key](bugs/flink/upsert-sink-added-within-update.md)
- [A table in `upsert` mode could not have a watermark](bugs/flink/upsert-watermark-fails-job.md)
- [The Flink source emitted no watermark after a restore](bugs/flink/watermark-stops-after-restore.md)
- [Flink's event-time windows lost rows after a catch-up](bugs/flink/windows-lose-rows-after-catch-up.md)
- [Writers miss an added upsert sink](bugs/flink/writers-miss-added-sink.md)

## bugs/formats

- [Decimals within a `json` column were stored as base64](bugs/formats/connect-nested-decimals.md)
- [A null value became an insert of nulls](bugs/formats/connect-null-root.md)
- [`$key` stored Kafka Connect's envelope](bugs/formats/connect-scalar-key.md)
- [A correction could not set a `$event` column](bugs/formats/correction-event-columns.md)
- [A generated column became null, and a waiting event doubled its row](bugs/formats/debezium-absent-fields.md)
- [A null became its column's default](bugs/formats/debezium-default-replaces-null.md)
- [An outage emptied the sample of a Debezium snapshot's columns](bugs/formats/debezium-incomplete-sample.md)
- [An infinite timestamp was stored as the year 294247](bugs/formats/debezium-infinite-timestamp.md)
- [The elements of `jsonb[]` became strings](bugs/formats/debezium-json-array-double-encoded.md)
- [A change of the primary key deleted a live row of another key](bugs/formats/debezium-key-change-deletes-live-row.md)
- [A version from `source.lsn` dropped changes that overlap the snapshot](bugs/formats/debezium-lsn-version-drops-changes.md)
- [Five kinds of table differ from their Debezium copy](bugs/formats/debezium-misstated-rows.md)
- [A scalar record key deleted the wrong rows](bugs/formats/debezium-scalar-key.md)
- [Short hexadecimal bytes were read as base64](bugs/formats/debezium-short-hex-bytes.md)
- [A column named like the key made each delete invalid](bugs/formats/debezium-similar-column.md)
- [Debezium's TOAST placeholder overwrote real values](bugs/formats/debezium-toast-placeholder.md)
- [An Avro value within the nesting limit overflowed the stack](bugs/formats/deep-avro-overflows-stack.md)
- [An incremental snapshot stopped every sink that is versioned by `lsn`](bugs/formats/incremental-snapshot-has-no-version.md)
- [A JSON key that is data reached the status](bugs/formats/json-key-in-error.md)
- [Valid Protobuf schemas were rejected or misread](bugs/formats/protobuf-schemas.md)
- [Raised versions lost their order across partitions](bugs/formats/raised-versions-delete-live-rows.md)
- [A schema id was read in the wrong registry context](bugs/formats/registry-context.md)
- [Debezium's tombstone deleted the newer row of a moved key](bugs/formats/tombstone-overtakes-moved-key.md)
- [An insert that waited for its key's delete was ignored](bugs/formats/waiting-insert-loses-to-delete.md)

## bugs/health

- [A busy new leader excluded healthy workers](bugs/health/busy-leader-excludes-workers.md)
- [A failing worker returned after one probe while a job caught up](bugs/health/catch-up-readmits-failing-worker.md)
- [Faults of most nodes exceed the bound of 3 s (open)](bugs/health/common-faults-exceed-the-bound.md)
- [A dead process's delayed heartbeat displaced its successor at a new leader](bugs/health/dead-process-displaces-worker.md)
- [A failed baseline probe kept a new worker out](bugs/health/failed-baseline-blocks-new-worker.md)
- [CPU contention that passed from worker to worker excluded each in turn](bugs/health/passing-contention-excludes-workers.md)
- [Three seeds missed the deadline for avoiding a degraded node](bugs/health/rare-late-avoidance.md)
- [A failing worker cost more than two rollbacks in ten minutes](bugs/health/repeated-rollbacks.md)
- [A restarted worker got 500 jobs at once](bugs/health/restarted-worker-delays-many-jobs.md)
- [A worker with a slow processor was excluded late](bugs/health/slow-processor-excluded-late.md)
- [Writers and lanes without a peer stayed on workers that were cut from the blob nodes](bugs/health/work-stays-on-half-connected-worker.md)

## bugs/iceberg

- [Each hung call doubled an Iceberg lane's timeout for good](bugs/iceberg/coordinated-timeout-never-decays.md)
- [A reload made the Iceberg catalog's commits asynchronous](bugs/iceberg/iceberg-asynchronous-commit.md)
- [The documented backfill stopped an Iceberg sink as a replay](bugs/iceberg/iceberg-backfill-stops.md)
- [An Iceberg catalog stayed on a former primary, or shared its session](bugs/iceberg/iceberg-catalog-former-primary.md)
- [A restored Iceberg catalog referred to a deleted metadata file](bugs/iceberg/iceberg-catalog-restore.md)
- [A commit from a clock that was ahead stopped the Iceberg sink](bugs/iceberg/iceberg-clock-ahead.md)
- [An Iceberg commit arrived after a successful pause](bugs/iceberg/iceberg-commit-after-pause.md)
- [A replaced Iceberg sink committed again after a rollback](bugs/iceberg/iceberg-duplicate-commit-after-rollback.md)
- [A late request to a REST catalog detached a renamed column](bugs/iceberg/iceberg-late-field-ids.md)
- [A table's snapshots exhausted the worker's heap](bugs/iceberg/iceberg-many-snapshots.md)
- [An Iceberg table's metadata grew with the square of its commits](bugs/iceberg/iceberg-metadata-growth.md)
- [A table that named Brotli got no rows, and a rejection was never staged again](bugs/iceberg/iceberg-missing-codec.md)
- [NaN in a partition column stopped the Iceberg sink for good](bugs/iceberg/iceberg-nan-partition.md)
- ["Cannot determine" on an intact Iceberg table](bugs/iceberg/iceberg-open-limits.md)
- [An Iceberg commit of many files hung without an error](bugs/iceberg/iceberg-oversized-commit.md)
- [Staged Iceberg files outlived their partition spec](bugs/iceberg/iceberg-removed-partition-spec.md)
- [An Iceberg rollback to before a replacement lost the predecessor's rows](bugs/iceberg/iceberg-rollback-across-replace.md)
- [An Iceberg rollback passed if other writers made up its row count](bugs/iceberg/iceberg-rollback-with-equal-count.md)
- [One Parquet property failed every large Iceberg range](bugs/iceberg/iceberg-row-group-property.md)
- [The takeover of Iceberg's metadata deletion overwrote the user's retention](bugs/iceberg/iceberg-takeover-race.md)
- [Rows on their way to S3 were readable by every local user](bugs/iceberg/iceberg-upload-files-readable.md)
- [A wide, partitioned Iceberg table could not be written](bugs/iceberg/iceberg-wide-partitioned-table.md)
- [The sink created an empty table in place of a renamed one](bugs/iceberg/renamed-table-is-created-again.md)
- [A replacement sink wrote to other columns than its predecessor](bugs/iceberg/replacement-forgets-rename.md)
- [A rewind passed over a replaced sink's missing rows](bugs/iceberg/rewind-hides-predecessor-gap.md)
- [A long stage timed out although it made progress](bugs/iceberg/stage-timeout-discards-files.md)
- [A table bucket refused the sink's staged manifests](bugs/iceberg/table-bucket-refuses-staged-manifest.md)
- [A lookup by a `uuid` column found no row](bugs/iceberg/uuid-filter-skips-rows.md)

## bugs/kafka

- [`accept_loss` moved a pending order barrier](bugs/kafka/accept-loss-moves-barrier.md)
- [An accepted loss looked like an omitted marker](bugs/kafka/accepted-loss-false-marker.md)
- [An added topic had older records of saved keys](bugs/kafka/added-topic-with-older-records.md)
- [The backfill of a job with `start: latest` loaded nothing](bugs/kafka/backfill-of-start-latest-is-empty.md)
- [An order barrier before an overtaken tombstone](bugs/kafka/barrier-before-overtaken-tombstone.md)
- [The barrier of one topic hid a move in another](bugs/kafka/barrier-covers-other-topics.md)
- [An order barrier hid a move behind an unfetched record](bugs/kafka/barrier-hides-unfetched-record.md)
- [Jobs at their cap blocked another job's large record](bugs/kafka/capped-jobs-block-large-record.md)
- [The search for a marker waited for another transaction](bugs/kafka/committed-records-wait-after-restart.md)
- [A crashed broker pauses all partitions of a job that needs key order](bugs/kafka/crashed-broker-pauses-all-partitions.md)
- [Dead letters stalled after a broker's crash, and under a quota](bugs/kafka/dead-letters-stall.md)
- [Dead letters throttled their partition](bugs/kafka/dead-letters-throttled-their-partition.md)
- [Removing an end added no order barrier](bugs/kafka/end-latest-without-barrier.md)
- [`job update` set an end that the job had passed](bugs/kafka/end-update-race.md)
- [An ended topic got a partition increase refused](bugs/kafka/ended-topic-blocks-increase.md)
- [Going back to 0.3.0 delivered unchecked rows](bugs/kafka/going-back-skips-key-check.md)
- [A growth misordered tombstones for a sink with `version_column`](bugs/kafka/growth-version-tombstone.md)
- [`job update` never continued a grown topic beside a busy one](bugs/kafka/growth-with-busy-topic.md)
- [A partition increase before the finalization hid moved keys](bugs/kafka/held-rows-hide-moved-keys.md)
- [An unmeasured lag counted as none](bugs/kafka/increase-after-end-hides-moved-key.md)
- [`accept_loss` ended the watch for moved keys](bugs/kafka/kafka-accepted-loss-ends-watch.md)
- [A jump of a worker's clock hid expired tombstones, or stalled the source](bugs/kafka/kafka-clock-jump.md)
- [`upsert` passed compacted records of other keys](bugs/kafka/kafka-coarse-record-key.md)
- [Two unclean leader elections skipped records](bugs/kafka/kafka-diverged-log.md)
- [Kafka read `03.04.2026` day first without `date_order`](bugs/kafka/kafka-dotted-date.md)
- [A Kafka reader goes on while another worker has the reason to stop](bugs/kafka/kafka-evidence-on-another-worker.md)
- [Old gaps of a topic excused new ones](bugs/kafka/kafka-gap-counts.md)
- [A backlog of large records saved nothing for minutes](bugs/kafka/kafka-large-records-stall.md)
- [A producer adopted a new partition count after `job update`](bugs/kafka/kafka-late-producer.md)
- [Stages released a record after a later one of its key](bugs/kafka/kafka-overtaken-records.md)
- [A producer moved keys without a growth, or after the watch](bugs/kafka/kafka-partitioner-change.md)
- [A recreated topic kept the old one's gap counts](bugs/kafka/kafka-recreated-topic-gaps.md)
- [A deleted topic blocked each update of its job](bugs/kafka/kafka-retired-topic.md)
- [Producers' timestamps misordered a key that moved between two old partitions](bugs/kafka/kafka-skewed-timestamps.md)
- [A start offset beyond an open transaction missed a truncation](bugs/kafka/kafka-start-beyond-transaction.md)
- [State of a lost log outlived `accept_loss`](bugs/kafka/kafka-state-after-accepted-loss.md)
- [Kafka input whose order or outcome the source cannot know](bugs/kafka/kafka-undetectable-input.md)
- [`upsert` passed compacted records that it needed](bugs/kafka/kafka-upsert-passes-compaction.md)
- [A waiting partition stopped healthy ones](bugs/kafka/kafka-waiting-partition-stalls-others.md)
- [The watch after a partitioner mismatch missed keys that were written early](bugs/kafka/kafka-watch-lookback.md)
- [The watch after a partitioner mismatch guessed where key order began](bugs/kafka/kafka-watch-start-by-timestamp.md)
- [Moved rows and second file jobs put keys into two shards](bugs/kafka/key-in-two-shards.md)
- [The lag measurement exhausted the heap](bugs/kafka/lag-meter-exhausts-heap.md)
- [A missing dead-letter topic was reported as a missing source topic](bugs/kafka/missing-letter-topic-names-source.md)
- [A change of mode skipped the comparison of an added topic](bugs/kafka/mode-change-skips-topic-comparison.md)
- [Moved keys were not listed when the sinks took over the check](bugs/kafka/moved-keys-between-two-checks.md)
- [The new command line left a 0.3.0 cluster without a check](bugs/kafka/new-command-line-skips-stages.md)
- [An omitted marker saved aborted records, or skipped committed ones](bugs/kafka/omitted-marker-becomes-rows.md)
- [An omitted marker stalled the dead letters](bugs/kafka/omitted-marker-stalls-letters.md)
- [A backlog was read at two polls a second](bugs/kafka/partition-stays-behind-after-freeze.md)
- [More splits than the sink could tell apart](bugs/kafka/partitions-beyond-vnodes-hide-moved-key.md)
- [Dead letters kept revoked credentials for three minutes](bugs/kafka/password-change-stalls-partitions.md)
- [Idle topics throttled a busy one](bugs/kafka/quiet-topics-throttle-busy-topic.md)
- [A Kafka quota counted as an outage](bugs/kafka/quota-counts-as-outage.md)
- [Idle partitions kept their part of a source's rate limit](bugs/kafka/rate-limit-starves-busy-partition.md)
- [An added column bypassed the check for moved keys](bugs/kafka/rejected-records-escape-key-check.md)
- [A late sink got rows that were not saved under its requirements](bugs/kafka/sink-add-after-growth.md)
- [A Kafka sink in mode append moved keys at a reconnection](bugs/kafka/sink-append-moves-keys.md)
- [The Kafka sink met three limits of its brokers](bugs/kafka/sink-broker-limits.md)
- [A Kafka sink under a read quota did not resume](bugs/kafka/sink-claim-exceeds-timeout.md)
- [A lost commit marker let the next abort discard committed records](bugs/kafka/sink-commit-marker-lost.md)
- [A Kafka sink never resumed after a long outage](bugs/kafka/sink-fencing-never-ends.md)
- [A Kafka sink's status named no cause of a timeout](bugs/kafka/sink-hides-cause-of-timeout.md)
- [No claim wrote the omitted marker of a removed or long paused Kafka sink](bugs/kafka/sink-marker-without-a-claim.md)
- [An omitted marker stopped a Kafka sink for good](bugs/kafka/sink-omitted-marker-stops.md)
- [A Kafka sink doubled records after its progress topic had lost its end](bugs/kafka/sink-progress-loses-records.md)
- [An omitted marker in the progress topic made the Kafka sink retry forever](bugs/kafka/sink-progress-marker.md)
- [A busy Kafka sink did not notice a new progress topic](bugs/kafka/sink-progress-topic-recreated.md)
- [The replay guard missed an ended Kafka sink behind another broker](bugs/kafka/sink-replay-guard-other-broker.md)
- [A former Kafka leader made the sink report a false loss](bugs/kafka/sink-stale-leader-false-loss.md)
- [The Kafka sink did not notice lost records](bugs/kafka/sink-target-loses-records.md)
- [A Kafka sink repeated one slow transaction forever](bugs/kafka/sink-transaction-timeout.md)
- [The Kafka sink wrote tombstones for plain updates](bugs/kafka/sink-update-tombstones.md)
- [A Kafka sink into its job's source topic repeated each record forever](bugs/kafka/sink-writes-its-source.md)
- [Snappy batches of librdkafka exhausted the heap](bugs/kafka/snappy-batches-exhaust-heap.md)
- [`start: TIME` saved earlier records](bugs/kafka/start-time-reads-earlier-records.md)
- [A stated outcome applied to other transactions](bugs/kafka/statement-saves-aborted-records.md)
- [A stray first record stopped every partition](bugs/kafka/stray-first-record-cannot-be-skipped.md)
- [`trust_timestamps` misordered keys whose own timestamps were right](bugs/kafka/trust-timestamps-misorders.md)
- [An unknown lag was shown as 0](bugs/kafka/unknown-lag-shown-as-zero.md)
- [An update without `partitions` cancelled the staged release](bugs/kafka/update-without-partitions.md)

## bugs/log

- [With many splits, one killed worker stopped all jobs](bugs/log/assignment-storm.md)
- [An `append` sink passed only two order barriers a second](bugs/log/barriers-slow-append-sink.md)
- [`append` sinks ignored a `commit_interval` above 10 s](bugs/log/commit-interval-capped.md)
- [A sink with `commit_interval` stayed behind under `rows_per_second`](bugs/log/commit-interval-starves-limited-sink.md)
- [What a plug-in can still do to its worker](bugs/log/connector-isolation-limits.md)
- [A source that announced input falsely was polled without limit](bugs/log/false-input-announcements.md)
- [After a TRUNCATE, a job with fewer vnodes than its predecessor dropped reloaded rows](bugs/log/fewer-vnodes-hides-reloaded-rows.md)
- [A job with a hot split was backpressured far below its cap](bugs/log/hot-split-throttled-below-cap.md)
- [A hot vnode was not always isolated](bugs/log/hot-vnode-not-isolated.md)
- [A few hung calls kept their sink from connecting again, with a stale error](bugs/log/hung-calls-lock-out-sink.md)
- [An epoch with over 33 MiB of indexes in one blob could not be read](bugs/log/index-read-exceeds-limit.md)
- [Jobs exhausted the heap of all coordinators at once](bugs/log/jobs-exhaust-coordinator-heap.md)
- [A job that got its key by `job update` accepted unencrypted blocks for good](bugs/log/late-key-accepts-plaintext.md)
- [A lower `checkpoint_interval` waited for the old one](bugs/log/lower-checkpoint-interval.md)
- [Uncommitted cuts exhaust the heaps of coordinators and readers](bugs/log/many-cuts-exhaust-heaps.md)
- [`consume --no-commit` ended at an order barrier](bugs/log/no-commit-ends-at-barrier.md)
- [Historical reads had no rate limit by default](bugs/log/no-default-read-limit.md)
- [Rows with many null strings exhausted the heap](bugs/log/null-strings-exhaust-heap.md)
- [Consumers and Kafka sinks read past order barriers](bugs/log/order-barriers-were-opt-in.md)
- [A lane that started paused could wait for ever](bugs/log/paused-lane-waits-on-negative-clock.md)
- [A worker delivered cached rows of a cluster that had been restored](bugs/log/restored-cluster-delivers-cached-rows.md)
- [Sink tasks fetched the same frames, and each paid for them](bugs/log/shared-frames.md)
- [A simulated reader took a position of its successor](bugs/log/simulated-reader-takes-successors-position.md)
- [A simulated slow write outlasted the faults](bugs/log/simulated-write-outlasts-faults.md)
- [Five failing seeds were errors of the checkers](bugs/log/simulator-checker-errors.md)
- [A sink that was ahead resumed after a restore of the whole cluster](bugs/log/sink-resumes-after-cluster-restore.md)
- [A leader's slow clock exempted the backlog from the read limit](bugs/log/slow-clock-bypasses-read-limit.md)
- [A shard that was down took the sink's rate limit](bugs/log/stopped-shard-takes-rate-limit.md)
- [A connection reset in the TLS handshake closed a writer](bugs/log/tls-reset-closes-writer.md)
- [A deposed leader's answer started a writer twice in one generation](bugs/log/writer-starts-twice.md)

## bugs/queries

- [With a query, rows from before `job add-column` became dead letters](bugs/queries/added-column-makes-dead-letters.md)
- [The documented backfill repeated dead letters](bugs/queries/backfill-repeats-dead-letters.md)
- [`retractions: check` passed an `UPDATE_BEFORE` that had only a key](bugs/queries/bare-update-before.md)
- [Two blank lines in a query gave a syntax error](bugs/queries/blank-lines-end-a-query.md)
- [Two comparisons of a `date` column differed from PostgreSQL](bugs/queries/date-comparison-keeps-offset.md)
- [A Valkey sum restarts at 0 after another client deletes its hash (open)](bugs/queries/deleted-valkey-hash.md)
- [An upsert stopped at rows that its filter excluded](bugs/queries/filtered-key-stops-upsert.md)
- [A filtered row with a null version deleted its key](bugs/queries/filtered-null-version.md)
- [Two jobs with different sums share a SQL table's row count](bugs/queries/jobs-share-a-row-count.md)
- [`last` keeps the value of a retracted row](bugs/queries/last-keeps-retracted-value.md)
- [A lone `UPDATE_AFTER` counts twice in a grouped sink (open)](bugs/queries/lone-update-after.md)
- [A replacement confused a sum of zero with null in a SQL table](bugs/queries/replacement-restarts-counts.md)

## bugs/retention

- [A new leader took a delayed claim for a restore](bugs/retention/delayed-claim-at-a-new-leader.md)
- [A failed fsync on a blob node released a long retention](bugs/retention/disk-error-releases-retention.md)
- [A briefly full disk released a long retention](bugs/retention/full-disk-releases-retention.md)
- [Blob nodes that started late released the retention](bugs/retention/late-blob-nodes-release-retention.md)
- [A late review of a claim marked a healthy sink as unverified](bugs/retention/late-review-of-a-claim.md)
- [A move to another server and table left a gap](bugs/retention/move-with-new-table-loses-rows.md)
- [A new leader released a long retention that its predecessor kept](bugs/retention/new-leader-releases-retention.md)
- [The first node of a new third zone released a long retention](bugs/retention/new-zone-releases-retention.md)
- [Quiet vnodes pinned released blobs](bugs/retention/quiet-vnodes-pin-blobs.md)
- [Raising one job's cap released another job's long retention](bugs/retention/raised-cap-releases-retention.md)
- [Ending a sink protected only 60 s of a longer retention](bugs/retention/removal-cuts-long-retention.md)
- [`job drop` and `sink remove` discarded retained rows without a flag](bugs/retention/removal-then-failover.md)
- [A replacement hid that only the table was restored](bugs/retention/replacement-hides-table-restore.md)
- [A replay doubled the rows of a former table that the restore had kept](bugs/retention/replay-into-unrestored-table.md)
- [A replay overwrites the rows of a table's next writer](bugs/retention/replay-overwrites-next-writer.md)
- [`sink add --from` refused retained epochs after a restart of the writers](bugs/retention/replay-refused-after-restart.md)
- [One idle vnode made `sink add` refuse every earlier epoch](bugs/retention/replay-refused-at-idle-vnodes.md)
- [A blob node's restart released a long retention](bugs/retention/restart-releases-retention.md)
- [After a restore of the coordinator, a sink stayed fenced](bugs/retention/restore-fences-sink.md)
- [Retention counted from a commit that the store had lost](bugs/retention/retention-counts-from-a-lost-commit.md)
- [A rewind of a plug-in sink overwrote moved keys](bugs/retention/rewind-across-order-barrier.md)
- [A rewind across `job add-column` erased a column that the table already had](bugs/retention/rewind-crosses-added-column.md)
- [A rewind applied the present options to rows that were committed under earlier ones](bugs/retention/rewind-crosses-sink-update.md)
- [`--trust-target` and `--accept-gap` stayed armed for a shard that was down](bugs/retention/rewind-flags-cover-other-shard.md)
- [A rewind into a copied table restarted the sink for ever](bugs/retention/rewind-loops-after-move.md)
- [A rewind kept a long retention on full disks](bugs/retention/rewind-pins-a-long-retention.md)
- [A second restore of one backup repeated the generations of the first](bugs/retention/second-restore-repeats-generations.md)
- [Short disks released the default retention](bugs/retention/short-disks-release-default-retention.md)
- [The simulator expected no gap after a restore that a late commit had undone](bugs/retention/simulated-gap-after-unnoticed-restore.md)
- [`sink add --from TIME` skipped a checkpoint across a change of leader](bugs/retention/start-time-skips-untimed-checkpoint.md)
- [A pending `--trust-target` took a sink back to the primary of a later failover](bugs/retention/trusted-rewind-returns-to-former-primary.md)
- [An update of a Valkey key prefix stopped the sink](bugs/retention/valkey-prefix-update-hangs.md)
- [The simulator's exceptions for rewinds were too wide](bugs/retention/wide-rewind-exceptions.md)
- [Draining a live third zone released a long retention](bugs/retention/zone-drain-releases-retention.md)
- [Removing a lost zone's nodes, or restarting a new zone's first node, released a long retention](bugs/retention/zone-removal-releases-retention.md)

## bugs/sql

- [An abort went to a connection that its task had already replaced](bugs/sql/abort-misses-reopened-connection.md)
- [An added NOT NULL column made dead letters of the backlog](bugs/sql/added-not-null-column.md)
- [The writes from arrays stopped keyed sinks that worked in 0.3.0](bugs/sql/array-writes-stop-sink.md)
- [A reload made the PostgreSQL sink commit asynchronously](bugs/sql/asynchronous-commit-after-reload.md)
- [A backfill hid a key's move from the sink that keeps `last`](bugs/sql/backfill-hides-moved-key.md)
- [A versioned sink ignored keys that were created again after a tombstone and a barrier](bugs/sql/barrier-ignored-after-tombstone.md)
- [A rate-limited sink wrote in bursts long after a lock conflict](bugs/sql/bursts-outlast-lock-conflict.md)
- [A `bytea[]` column stored the Base64 text of each element](bugs/sql/bytea-array-stores-base64.md)
- [A column that was added before the first claim never reached an existing table](bugs/sql/column-added-before-first-claim.md)
- [`last` and `increment` dropped a composite value with a null field](bugs/sql/composite-value-is-dropped.md)
- [Dead letters were stored twice after a restore without their table](bugs/sql/dead-letters-stored-twice.md)
- [A delete was refused for a value that it never writes](bugs/sql/delete-checks-unwritten-values.md)
- [Keys returned after a job had deleted every key](bugs/sql/deleted-every-key.md)
- [A detached partition or a renamed progress table hid a table's writers](bugs/sql/detached-partition-loses-its-writers.md)
- [`job drop` discarded pending dead letters](bugs/sql/drop-discards-dead-letters.md)
- [The position table of a dropped job disabled its successor's check](bugs/sql/dropped-job-hides-moved-key.md)
- [After a TRUNCATE, a shard kept the deletes of an adopted key table](bugs/sql/emptied-shard-keeps-earlier-deletes.md)
- [An ended sink could still commit](bugs/sql/ended-sink-still-commits.md)
- [`min` and `max` of a string depended on transaction boundaries outside UTF-8](bugs/sql/extremum-in-other-encoding.md)
- [A failover hid a dropped progress table, and a restore doubled dead letters](bugs/sql/failover-hides-dropped-progress.md)
- [A failover slowed a grouped sink to under 10 rows/s](bugs/sql/failover-scatters-gaps.md)
- [A late parent row made dead letters if its table lacked `_vnode`](bugs/sql/foreign-key-without-positions.md)
- [`deleted_keys: forget` discarded the job's own deletes after an idle job](bugs/sql/forget-discards-own-deletes.md)
- [A former primary got the rows of its promoted standby](bugs/sql/former-primary-gets-rows.md)
- [A frozen worker kept its locks under a default role or a session pooler](bugs/sql/frozen-worker-keeps-locks.md)
- [A full PgBouncer pool made the sink exclude other clients](bugs/sql/full-session-pool.md)
- [A paused or finished SQLite sink blocked all writers during a long query](bugs/sql/idle-sqlite-sink-blocks-writers.md)
- [An increment was added twice if a child table had the key](bugs/sql/increment-child-table.md)
- [An increment into an inexact key kept an earlier epoch's value](bugs/sql/increment-inexact-key-order.md)
- [After a restore to before an order barrier, an `increment` sink wrote on](bugs/sql/increment-overtakes-restored-rows.md)
- [An `increment` sink kept the text of an earlier epoch](bugs/sql/increment-text-ends-stale.md)
- [`job wait` succeeded between two generations although a host was unreachable](bugs/sql/job-wait-between-generations.md)
- [`json[]` rejected a duplicate key, and `increment` stopped at `int2vector`](bugs/sql/json-array-and-vector-types.md)
- [Combining lost a key's last array before the JSON text `null`](bugs/sql/json-null-hides-last-array.md)
- [Four ways past the check for a key in two partitions](bugs/sql/key-check-gaps.md)
- [The check of key order starts without the positions of earlier rows](bugs/sql/key-check-starts-without-positions.md)
- [A sink took the key table of another table of its table's name](bugs/sql/key-table-of-replaced-table.md)
- [A new keyed sink never started through a pool of one session](bugs/sql/keyed-sink-needs-two-sessions.md)
- [A missing partition or a late parent row made dead letters of valid rows](bugs/sql/late-parent-makes-dead-letters.md)
- [A later job hid a moved key, or stopped the first job falsely](bugs/sql/later-job-hides-moved-key.md)
- [An index build on an old partition stopped the sink](bugs/sql/locks-of-unwritten-partitions.md)
- [The records of a SQL table missed some of its writers](bugs/sql/missed-table-writers.md)
- [A query that moved the version column revived deleted keys](bugs/sql/moved-version-column-forgets-deletes.md)
- [Array elements and text forms were rounded without a rejection](bugs/sql/nested-values-are-rounded.md)
- [A new job brought a deleted key back at an older version](bugs/sql/new-job-restores-deleted-key.md)
- [A new leader restarted the tasks of a lightly loaded PostgreSQL sink](bugs/sql/new-leader-widens-narrow-sink.md)
- [New sinks filled their server before they had their shares](bugs/sql/new-sinks-fill-their-server.md)
- [A grouped sink waited for a partition that it did not write](bugs/sql/null-groups-lock-every-partition.md)
- [Two clusters loaded one file into a partition and into its parent](bugs/sql/partition-and-parent-race.md)
- [Behind PgBouncer, the sinks counted their released sessions as other clients](bugs/sql/pooled-sessions-shrink-quota.md)
- [A pooler without `DISCARD ALL` stopped every sink](bugs/sql/pooler-keeps-session-state.md)
- [The connection probe asked a standby](bugs/sql/probe-asks-standby.md)
- [A grouped sink stopped at its own table under a publication of all tables](bugs/sql/publication-stops-grouped-sink.md)
- [Sink tasks waited for their rate while they held the table's lock](bugs/sql/rate-limit-waits-under-table-lock.md)
- [Several kinds of rejected row were neither named nor dead-lettered](bugs/sql/rejected-row-not-isolated.md)
- [A removed sink was never fenced in its target](bugs/sql/removed-sink-not-fenced.md)
- [`sink add --replace` brought deleted keys back, or stored keys twice](bugs/sql/replace-breaks-keyed-table.md)
- [`sink add --replace` on a running job wrote an epoch twice](bugs/sql/replace-doubles-an-epoch.md)
- [A failover soon after `sink add --replace` lost rows](bugs/sql/replace-then-failover.md)
- [A replacement on a copy of its table brought deleted keys back](bugs/sql/replacement-on-copied-table.md)
- [`sink add --replace` removed a working sink for one that stopped at once](bugs/sql/replacement-stops-at-missing-column.md)
- [A replay waited forever at an order barrier that the sink had passed](bugs/sql/replay-waits-at-passed-barrier.md)
- [A dump and restore ended the stop after a data-only restore](bugs/sql/restore-ends-truncation-stop.md)
- [A rightly empty table stopped a rewind, and the error's advice doubled rows](bugs/sql/restored-progress-stops-empty-table.md)
- [The runbook's restore emptied a job's tables for good](bugs/sql/rewind-accepts-truncated-table.md)
- [Sinks of roles with a `CONNECTION LIMIT` filled the server](bugs/sql/role-limits-fill-server.md)
- [Rows that are restored without their progress go unnoticed](bugs/sql/rows-restored-without-progress.md)
- [A second job sent keys to other shards of the same tables](bugs/sql/second-job-moves-shards.md)
- [Second jobs passed the layout check and stored keys in two shards](bugs/sql/second-job-shard-layout.md)
- [The runbook's copy of the key table failed at a second change of shards](bugs/sql/second-reshard-key-table.md)
- [A fault of a sequence made every valid row a dead letter](bugs/sql/sequence-makes-dead-letters.md)
- [Two jobs with overlapping shards started on empty tables](bugs/sql/shard-lists-on-empty-tables.md)
- [Two jobs listed overlapping shards](bugs/sql/shard-lists-that-overlap.md)
- [A new sharded sink opened many connections](bugs/sql/sharded-sink-connection-storm.md)
- [The log released rows that only a former primary had](bugs/sql/silent-host-releases-rows.md)
- [A long-lived sink obstructed its server's vacuum](bugs/sql/sink-obstructs-vacuum.md)
- [Ten sinks take all connections of a server](bugs/sql/sinks-exhaust-server-connections.md)
- [A statement that outlasted `timeout` was repeated forever](bugs/sql/slow-statement-repeats-forever.md)
- [Two gaps in the fixes to the PostgreSQL sink](bugs/sql/sql-fix-gaps.md)
- [SQLite took an equal float version for an older one](bugs/sql/sqlite-float-versions.md)
- [A standby throttled a healthy job, and its wait had no cause](bugs/sql/standby-throttles-job.md)
- [PostgreSQL kept executing a paused sink's statement](bugs/sql/statement-outlasts-pause.md)
- [A replacement missed its predecessor's progress, or trusted an outdated one](bugs/sql/successor-misreads-progress.md)
- [Transaction pooling failed obscurely, and leaked settings](bugs/sql/transaction-pooling.md)
- [Errors named no column or constraint unless the server spoke English](bugs/sql/translated-errors.md)
- [Two sinks of one job wrote one table through the search path](bugs/sql/two-sinks-share-a-search-path.md)
- [Two standbys were promoted to one timeline, and the wrong one got the rows](bugs/sql/two-standbys-share-a-timeline.md)
- [A job without a check in its sink stopped another job on the same table](bugs/sql/unchecked-job-stops-checking-sink.md)
- [The order of arrival chose which of two valid rows became a dead letter](bugs/sql/unordered-rows-become-dead-letters.md)
- [Nodes started with keys that no handshake could use](bugs/sql/unusable-key-types.md)
- [After an upgrade, rows appended to a finished file were never read](bugs/sql/upgrade-skips-appended-rows.md)
- [The key check read nothing for a job of 0.1.0](bugs/sql/upgrade-skips-key-check.md)
- [After the upgrade, a large float32 key had two rows](bugs/sql/upgrade-splits-float-keys.md)
- [An upsert checked constraints against a row that it never stored](bugs/sql/upsert-checks-proposed-row.md)
- [A violation across keys made a dead letter of a valid row](bugs/sql/violation-across-keys.md)
- [A worker's time zone changed what triggers and defaults computed](bugs/sql/worker-time-zone.md)
- [Four ways to miss a writer of a table](bugs/sql/writers-without-a-visible-record.md)

## bugs/tests

- [A test blocked the database before every sink task had claimed](bugs/tests/commit-precedes-other-claims.md)
- [`PipelineModelIT` waited for rows that could not come](bugs/tests/fault-threshold-after-start.md)
- [The sink model takes an accepted gap of filtered rows for a commit of rows](bugs/tests/filtered-gap-counts-as-rows.md)
- [`IcebergIT` froze a worker that no longer was the committer](bugs/tests/iceberg-test-freezes-former-committer.md)
- [`ReplayModelIT` took a released epoch for a released row](bugs/tests/idle-vnode-releases-epoch.md)
- [Two fault tests needed their faults to end within 30 s](bugs/tests/input-ends-before-the-faults.md)
- [`AddColumnIT` compared two different backlogs](bugs/tests/job-backlog-of-two-sinks.md)
- [The planted fault for uncommitted rows no longer compiled](bugs/tests/planted-fault-does-not-compile.md)
- [`PipelineModelIT` ended a wait at one failed status request](bugs/tests/status-poll-ends-wait.md)

## bugs/valkey

- [One Valkey sink deleted or missed another's internal counts](bugs/valkey/counts-dropped.md)
- [A hash that another client deleted or expired restarted its sums](bugs/valkey/deleted-hash-restarts-sum.md)
- [One large vnode exhausted the heap of a Valkey sink's worker](bugs/valkey/hot-vnode-heap.md)
- [The model tests had no fault within a commit](bugs/valkey/model-has-no-fault-within-a-commit.md)
- [A dropped job's query stopped a versioned sink on its prefix](bugs/valkey/other-jobs-query-stops-sink.md)
- [A reloaded Valkey job counted the rows of a null sum twice](bugs/valkey/reloaded-null-sum.md)
- [A Valkey or Iceberg replacement stopped as a replay after a backfill](bugs/valkey/replacement-after-backfill-stops.md)
- [A Valkey replacement with another column list forgot the versions](bugs/valkey/replacement-forgets-versions.md)
- [A Valkey replacement did not notice the loss of its predecessor's rows](bugs/valkey/replacement-hides-loss.md)
- [A Valkey replacement on a new server stopped if a sink task claimed late](bugs/valkey/replacement-late-claim.md)
- [A job's next Valkey sink could list moved shards in another order](bugs/valkey/replacement-swaps-shards.md)
- [A Valkey restart stopped the sink with a false error](bugs/valkey/restart-stops-sink.md)
- [A Valkey claim never finished its scan of a large server](bugs/valkey/scan-exceeds-claim.md)
- [A failover stopped a new Valkey sink on a filled prefix](bugs/valkey/shared-prefix-failover.md)
- [Two Valkey jobs with different sums shared one row count](bugs/valkey/shared-row-count.md)
- [A Valkey upsert trusted its job's old versions](bugs/valkey/stale-version-state.md)
- [A Valkey upsert applied an update as a delete](bugs/valkey/update-deletes-hash.md)
