# Fault testing on real processes

The simulator leaves out Ratis, Netty, TLS, real files, PostgreSQL and threads. This test covers them. It was written by someone who wrote none of the system, from the promises now listed in `docs/guarantees.md`.

## Decisions

**Injection.** The options were network namespaces with nftables, libfaketime and small file systems; or one preloaded library and a proxy. The first needs root, and CI may lack it, so only the second was built. A plain proxy cannot tell which node a connection comes from, and the blob addresses come from the coordinator, so the library rewrites `connect` and encodes node and port in the source address. The cost is realism: a blocked direction delays bytes where a network would drop packets, and a refusal is an accept and a close. The runs on separate machines cover real packet loss.

**Recognising an aborted row.** A log of offered rows would have to survive the kill of its worker. The source instead chains each row's digest to its predecessor and to a random attempt id, and stores the digest in its offset. The sink's rows verify themselves, and a last forced generation ties their end to the checkpointed offsets.

**Staying within the fault model.** Before a round that destroys data, the test waits until status reports full replication, and undoes the bit flips that no read has found. So a status that wrongly says "healthy" shows as data loss.

## Runs on one machine

32 cores shared with other work, at load averages of 30 to 150. TLS, 400 actors, 1,024 vnodes.

| Seed | Rows/s | Interval | Faults | Rows | Result |
|---|---|---|---|---|---|
| 1, 2 | 10,000 | 1 s | 55 each | | **Failed**: A |
| 3 | 10,000 | 1 s | 131 | | **Failed**: B |
| 1, 2, 3, 4 after both fixes | 10,000 | 1 s | 86, 96, 94, 107 | 1.3M-2.1M | passed |
| 5, 6 | 10,000 | 100, 50 ms | 141, 132 | 2.4M, 2.3M | passed |
| 7 | 60,000 | 1 s | 100 | 11.4M | passed |
| 8, at ad44df4 | 30,000 | 100 ms | 126 | 5.8M | passed |
| 9, 10, at 0328ba9 | 10,000 | 1 s, 100 ms | 176, 182 | 2.6M, 2.9M | passed |
| 11, at 0328ba9 | 40,000 | 250 ms | 130 | 9.1M | passed |
| 1, for 60 s, on two cores and without root | 10,000 | 1 s | 21 | 0.4M | passed in 108 s |

The eleven long runs that passed hold 1,370 injections, at least 36 of each of the 26 kinds. 198 of them are operator actions (rescale, drain, cap). Seeds 1 to 4 were probably too slow to fill the 16 MiB of log that triggers a coordinator snapshot; the shorter intervals were added for that, and seeds 5 and 6 had snapshots on disk.

**A, a fault of the system.** `node drain --cancel` failed with "there is no node named worker-0" after a change of leader. A new leader knows workers only from their polls, while the draining flag is replicated. A drained worker that was down could therefore never be returned to service or removed. The leader now lists such workers, and asks the client to retry until live workers have had time to poll. `DrainNodeTest` covers both.

**B, a fault of the test.** It reported a blob deleted before the sink had its rows. The writer had switched away from blob 465 and resent the block to blob 471, so the copy in 465 lay beyond its committed length. A block now counts as deleted with its last copy in any blob. The early deletion of the committed copy still fails a run, because the sink can then never catch up.

**Review of B, by someone who did not write it.** The diagnosis is right: `BlobUploader.switchBlob` leaves an uncommitted copy behind. But the correction was less strict than the original. It excused the deletion of the *committed* copy while the abandoned one existed, and the progress timeout does not catch that if a lane has already fetched the block. The check now also counts a copy that precedes, in its blob, a saved block that has no other copy: the committed part of a blob is a prefix, so that copy is the committed one. One case stays weaker than the original, because the files cannot decide it: every block from the copy to the end of its blob was sent twice. There the last copy counts. Telling the copies apart by blob id, by time or by which blob starts with the block does not work: standbys are allocated ahead, appends arrive late, and a switch during a rotation abandons the start of a blob. Seed 3 passed with the stricter check (200 s, 86 faults, 1.4M rows). No planted fault has exercised the new rule on real files.

The recorder now also asks the leader for each blob's committed length, which decides that case (`BlobWatcherTest`). The rules above remain for a length that was committed after the blob's last sample. Index frames would not have decided it, because a switch resends them too.

**Review of the stricter check (cbcaaeb), by a third person, from the code.** Accepted, but it is not quite as strict as the original. It reports everything that the first correction did. Its inference holds: blocks are recorded in file order, an aborted epoch's number is never reused, and the checker knows every saved epoch and not only the sampled ones. The nearest later block is the right witness, because it is the most likely to be saved. The original's extra reports were either false, as in seed 3, or fall in the case named above. So an early deletion escapes this check only if all undelivered blocks of the blob were sent twice, their abandoned copies still exist, and no saved block that was sent once follows them. If a lane has yet to fetch those blocks, the progress timeout fails the run. The simulator's `ReclamationFollowsCommit` is not affected.

## Repeat after the last fixes

Run by someone who wrote neither the system nor the test, with new seeds and the stricter deletion check. Three ran at a time, at 10,000 rows/s, on the same shared machine. Each seed ran once.

| Seed | Commit | Duration | Interval | Faults | Rows | Result |
|---|---|---|---|---|---|---|
| 7101 | f479e98 | 400 s | 1 s | 189 | 2,421,433 | passed |
| 7102 | f479e98 | 400 s | 1 s | 185 | 2,847,594 | passed |
| 7103 | f479e98 | 400 s | 50 ms | 170 | 2,873,999 | passed |
| 7104 | c87b8e7 | 300 s | 1 s | 136 | 2,235,368 | passed |
| 7105 | c87b8e7 | 300 s | 1 s | 142 | 2,293,516 | passed |
| 7106 | c87b8e7 | 300 s | 50 ms | 138 | 1,724,779 | passed |

That is 960 injections, with all 26 kinds at each commit. `fault-test failover` was not part of this repeat.

## Runs on 15 machines

At cad1d53, with TLS: 3 coordinators and 6 blob nodes with one core each, 4 workers with two, PostgreSQL, and the observer. A power loss drops unsynced writes. The three runs took 6.6 core-hours.

| Run | Faults | Result |
|---|---|---|
| 50,000 rows/s; sink paused half of the time | 31, one at a time: 12 partitions, 9 clock jumps, 2 freezes, 6 wiped blob disks, a power loss of PostgreSQL, and one of all 14 servers | passed; 18.6M rows |
| 20,000 rows/s; sink paused | 3 power losses of all 14 servers | passed; 1.4M rows |
| The same, in a build without `channel.force(false)` in `DirectFileAccess` and `BufferedFileAccess` | the same | **failed**, as it must |

Without the fsync, 12 blobs had no complete replica. The readers stopped with "waiting for a replica with epochs 5 to 13: cannot read blob 2", whose copies had 143,360 of at least 2,656,046 bytes. I had expected `O_DIRECT` to hide the missing fsync, but the file's length was lost. Status advised starting blob nodes that were all up; that text is fixed. The removal of the coordinators' fsync was not tried. The first run was planned with 44 faults, and I cut it short because I had started the plan too late for the observer's duration.

## Every source and sink

The audit was repeated by a tester that wrote none of the system. The test gained the file, Kafka and external sources, seven more sinks on the same log, five coordinators (of which two lose their disks at once), rolling restarts and `sink update`. The last two change the schedule of every seed, so the seeds above replay only at their commits.

**One input for all.** A checker for each connector was the alternative. Instead every source offers the chained rows, and `HistoryChecker` follows a chain by its split and no longer by its vnode. The keyed and digest sinks are compared with a reduction of the appended table, which is itself checked row by row. A later upsert hides a wrong one, so each sample also compares that table with its progress. Two planted faults were caught in 15 s each: an upsert that prefers the oldest epoch, and a digest sink that forgets its position at a claim.

| Seed | Commit | Source | Added sinks | Coordinators | Interval | Faults | Rows | Result |
|---|---|---|---|---|---|---|---|---|
| 9101 | before d8dcc94 | external | all | 5 | 1 s | 32 | 1,161,460 | passed |
| 9102 | the same | Kafka | upsert, digest | 3 | 1 s | 10 | 415,482 | passed |
| 9103 | the same | file | increment, sharded | 3 | 1 s | 15 | 384,386 | passed |
| 9104 | the same | chained | all | 3 | 1 s | 59 | 1,342,412 | passed |
| 9201 | d8dcc94 | chained | all | 5 | 1 s | 73 | 1,958,814 | passed |
| 9202 | d8dcc94 | external | all | 3 | 200 ms | 78 | 1,103,975 | passed |
| 9203 | d8dcc94 | Kafka | upsert, sharded increment | 3 | 100 ms | 76 | 2,409,281 | passed |
| 9204 | 65bfc76 | chained | Iceberg | 3 | 1 s | 36, and C | 144,362 | passed |
| 9205 | 65bfc76 | file | upsert, SQLite, digest | 5 | 250 ms | 119 | 2,189,688 | passed |
| 9206 | f4913ae | external | sharded increment, Iceberg, upsert | 5 | 100 ms | 7 | | **Failed**: D |
| 9206 | f4913ae | the same | the same | 5 | 100 ms | 98 | 2,299,832 | passed |

**C, a limit of Iceberg.** `TableMetadata` refuses a commit that is dated over a minute before its predecessor, and takes the date from the system clock. With the workers' clocks 110 s ahead for 7 s, the sink stalled for about 50 s with "[BUG] Expected sorted snapshot log entries", and then caught up. No row was lost. The sink cannot set that date, so its error now names both times (f4913ae), the limit is documented, and runs with Iceberg move a worker's clock at most a minute ahead.

**D, not a fault of the system.** A frozen coordinator woke early and exited without an error, in the second in which the shell command that had started the run ended. A stopped `sleep` was ended in the same way, while a running one survived.

**On 15 machines**, at f4913ae: 5 coordinators, 5 blob nodes and 3 workers with one core each, PostgreSQL with four and the observer with two. Six sinks shared the log: append, sharded append, upsert, increment, sharded increment and digest. The runs took 7.7 core-hours.

| Source | Faults | Result |
|---|---|---|
| Chained, 20,000 rows/s | As in the next run | No result. The first power loss damaged `postgresql.conf`, which the set-up had not synced, so the sinks never returned. |
| Chained, 20,000 rows/s | 5 partitions (3 one-way), 4 freezes, 6 power losses (one of all 14 servers), a replaced blob machine and a replaced coordinator machine | passed; 4,787,507 rows |
| External, 10,000 rows/s | 3 partitions of the writers (2 one-way), a freeze, 4 power losses (one of all 14 servers) | passed; 1,159,839 rows |

**Generator.** `fault-test failover --rate 100000` at 4760f26 verified 40,351,783 rows. The longest of five checkpoints took 67 and 116 ms for a killed and a frozen blob node, 1,200 and 1,191 ms for a worker, and 982 and 1,284 ms for the leader.

**Simulator.** No seed failed in 910,001 to 940,000 and -940,000 to -910,001 at 42fd782, or in 950,001 to 980,000 and -980,000 to -950,001 at 4760f26. Two planted faults had stopped applying or compiling. After their update, all 24 were caught at 4760f26.

**Reading the changes since 8764103** found no way to lose, double or reorder a row, with one exception that needs an operator's mistake. After `sink update` to a database or a `progress_table` without progress, a lane stops only if its own vnodes have a recorded commit. Any other lane starts from the beginning there, which doubles its first commit if that was made in the same table and not yet reported. The runbook says so; it was not reproduced. The changed tests are as strict as before: `EngineRun` keeps its deadline and its 30 rows a tick, `HistoricalReadsObeyBudget` no longer counts tail grants as budget for historical reads, and the transport and Raft tests have only longer timeouts. The selection of Flink's cuts had no test, and now has `CutCollectorTest`.

## Second audit, at 75b2e24

Run by a third tester, a model that wrote none of the system or the fault test, with new seeds. `docs/guarantees.md` gained seven promises and limits that only other pages stated.

**Reading the changes since 4760f26** found no way to lose, double, reorder or leak a row. It covered the recorded claims, packed offsets, compressed entries, keepalives, held probes, the Flink sink's overlapped opening and closing, the Kafka topic id, PostgreSQL's `BEGIN` and Iceberg's prepared writer. These assumptions agree with the source or bytecode of the bundled versions:

- Kafka's `Metadata` replaces its snapshot before it calls a listener.
- Iceberg's `SnapshotProducer.apply` refreshes, so the check that decides a commit never uses prefetched metadata.
- Flink calls `prepareCommit` no more after the end of the input, disables unaligned checkpoints inside a sink, and reports checkpointing as disabled in batch mode.
- The PostgreSQL driver commits by the server's transaction state, so it also ends a transaction that the sink's own `BEGIN` opened.

The changes add no assumption about Ratis, Netty or SQLite that seemed to need their source, which was not reread. Three faults were found and fixed:

| Fault | Found by | Fix and test |
|---|---|---|
| E. zstd extracts its native library to the temporary directory on first use, which for a coordinator is its first entry of 64 KiB. A failed class initialization is permanent, so a disk that was full at that moment would have disabled a running node until its restart. | Reading; not reproduced | Coordinators and workers load it at their start (9dcebc6, `NativeLibraryIT`) |
| F. The simulator's reference state took a compressed entry for an empty batch. No seed makes an entry that large, so compression was never simulated. | Seeds from 1,100,001 failed in a build that compresses every entry | It decompresses (34ea2b3); the same 3,000 seeds pass |
| G. `LocalPorts` chose ports from 20,000 to 32,000 and assumed that ephemeral ports start above. On machines where they start at 16,384, a restarted node found its port in use, presumably by an outgoing connection. | The first attempt of every seed below | It reads the kernel's range (b9abe6c, `LocalPortsTest`) |

**On one machine** of 8 cores, for 420 s each, at most two at a time. "All entries" is the build that compresses every Raft entry; the workload's own entries are estimated to stay below the threshold. The second attempts ran with the fix of G.

| Seed | Source | Added sinks | Coordinators | Interval | First attempt | Faults | Rows | Result |
|---|---|---|---|---|---|---|---|---|
| 12001 | chained | all | 5 | 1 s | **G** after 61 faults | 138 | 1,581,854 | passed |
| 12002 | external | all | 3 | 200 ms | **G** after 55 | 145 | 1,583,069 | passed |
| 12003 | Kafka | upsert, sharded increment, Iceberg | 3 | 100 ms | **G** after 12 | 120 | 1,648,515 | passed |
| 12004, all entries | chained | digest | 3 | 50 ms | **G** after 34 | 138 | 2,972,436 | passed |
| 12005 | file | sharded, SQLite, Iceberg, increment | 3 | 250 ms | **G** after 26 | 149 | 1,470,112 | passed |
| 12006, all entries | Kafka | SQLite, digest, sharded | 5 | 1 s | **G** after 45 | 105 | 1,625,488 | passed |

That is 795 injections, at least 17 of each of the 28 kinds. Two earlier runs passed too: 11001 at c94a66b (79 faults) and 11002 at 8f71a8b (36).

**On 15 machines**, with the layout and the six sinks of the first audit. The machines of this audit took 18 core-hours.

| Source | Faults | Result |
|---|---|---|
| Chained, 15,000 rows/s | 6 partitions (2 one-way, 1 three-way), 2 freezes, 30 s of lost, repeated and reordered packets, a stopped coordinator, a replaced blob machine and a replaced coordinator machine. Power losses of PostgreSQL, a worker, all coordinators, all blob nodes and all 14 servers, the last two with a backlog. | passed; 5,770,084 rows |
| External, 8,000 rows/s | 5 partitions (3 one-way; one cut the writers off for 35 s), a freeze. Power losses of PostgreSQL, all coordinators, all blob nodes, and twice of all 14 servers: 2 s after the job's submission, and with a backlog. | passed; 1,450,436 rows |

A seventh partition of the first run came after its recording had ended, and is not counted.

**Generator.** `fault-test failover --rate 100000 --repeats 3` on 8 cores verified 25,142,307 rows. The longest checkpoint took 48 and 149 ms for a killed and a frozen blob node, 1,222 and 1,195 ms for a worker, and 746 and 798 ms for the leader.

**Simulator.** No seed failed in 1,200,001 to 1,230,000 and -1,230,000 to -1,200,001, or in 1,300,001 to 1,305,000 with all entries compressed. All 24 planted faults were caught at 34ea2b3 and at b9abe6c.

**Fixed sequences**, once each at b9abe6c, all passed: `FlinkFailureIT`, `CheckpointProtocolIT`, `SeededFaultsIT`, `SeveralSinksIT`, `DiskLossIT`, `RollingRestartIT`, `MoveSinkIT` and the three below. Flink, SQLite, Iceberg and the file and Kafka sources met no power loss.

**The three tests that 3d02d8d rewrote.**

| Test | Verdict |
|---|---|
| `FileToPostgresIT` | Less strict. Its check of unsaved rows had become always true, so on a slow machine the source could wait at the invalid line while the kills hit idle writers. Each file now has one invalid line for each fault, and the test waits until the source has passed it (1e2e6d4). The third audit checked this change. |
| `RescaleIT` | As strict. The refused login ends before the successors are expected, and they must still end the frozen sessions themselves. |
| `StaleReportsIT` | As strict for its promise: the reports and assertions are the same, and the leader rejects a report before it replicates anything. It no longer uses TLS or followers, on which it asserted nothing. |

## Third audit, at ee7b0e0

Run by a fourth tester, a model that had written none of the system or the fault test, with new seeds. It wrote the two fixes below. The model that wrote the system then read both changes, and found no fault. `docs/guarantees.md` gained two promises, an assumption and three events beyond the model.

**Reading e6e8e13 and the changes to the log's write path and connectors since** found no way to lose, double or leak a row in the log. A retried open returns the same attempt with a new blob, so no blob id is handed out twice, and a refused open changes nothing (`OpenWriterTest`). Each of the commands that now overlap is validated at its index in the Raft log, and is idempotent. Two faults were found by reading, reproduced by a test, and fixed before the runs:

| Fault | Fix and test |
|---|---|
| H. A blob whose allocation reply was lost stayed open, because its writer did not know it. `node drain` of its nodes then did not finish until the generation or attempt ended, which for a Flink job may be never. Every retried allocation had this fault, and e6e8e13 added the retried open. | The leader adds such a blob to the closed blobs of its writer's next cut, once one of its nodes has been unusable for 30 s (100154b, `OrphanBlobTest`). A request id or a new command would have changed a format, and deleting open blobs would have weakened `ReclamationFollowsCommit`. |
| I. A Kafka start offset had no leader epoch. If the broker lost records below it before the partition's first saved row, **new records were skipped without an error**: 3 of 10 in the test. | The submission stores each partition's current leader epoch (fd4ca6f, `KafkaSourceTest`, on a real truncated log). An explicit offset beyond the partition's last stable offset still has none. |

**1e2e6d4 is as strict as `FileToPostgresIT` before 3d02d8d.** The faults, their order and the assertions are the same. The check of unsaved rows is still always true, but the held lines guarantee what it was for, and the test now also requires new saved rows before each fault. One difference remains: a killed node's return can meet a source that waits at the next held line.

**On one machine** of 8 cores each, for 480 s, with all eight sinks. Each seed ran once. That is 818 injections, at least 16 of each of the 28 kinds. Seed 13000 had passed at fd4ca6f (external, 95 faults).

| Seed | Source | Coordinators | Interval | Faults | Rows | Result |
|---|---|---|---|---|---|---|
| 13001 | chained | 5 | 1 s | 159 | 3,571,545 | passed |
| 13002 | external | 3 | 100 ms | 201 | 3,555,412 | passed |
| 13003 | Kafka | 3 | 250 ms | 152 | 3,833,763 | passed |
| 13004 | file | 3 | 100 ms | 171 | 3,273,901 | passed |
| 13005 | external | 5 | 1 s | 136 | 3,902,949 | passed |

**On 18 machines**: 3 coordinators, 5 blob nodes, 3 workers, PostgreSQL with `synchronous_commit = off`, a Kafka broker, Flink's job manager, 2 task managers, the observer, and one machine with 2 workers for the input files, SQLite and the Iceberg warehouse. Those two workers formed a second cluster with the same coordinator and blob machines. `observe` was patched outside the repository to run five jobs at once, to use that broker, and to read the two local sinks over HTTP. The Flink job ran the shaded jar on Java 17 with the adaptive scheduler, and chained its rows in keyed state, so that a replay differs. Flink's own checkpoint files were exempt from the loss of unsynced writes.

The 27 faults were 6 partitions (3 one-way), 2 freezes, 20 s of lost, repeated and reordered packets, and 18 power losses. Those hit every role, twice all 17 servers, and one blob node and one coordinator returned with an empty disk.

| Source | Sinks beside the PostgreSQL table | Rows | Result |
|---|---|---|---|
| Chained | sharded, upsert, increment, sharded increment, digest | 2,215,664 | passed |
| External | upsert, digest | 1,500,284 | passed |
| File | SQLite, Iceberg | 1,973,531 | passed |
| Flink | SQLite, Iceberg | 1,598,000 | passed |
| Kafka, with `log.flush.interval.messages=1` | increment | 1,053,124 | **Failed**: J |
| Kafka, on 14 machines, with the broker's files exempt like Flink's; 9 power losses and 3 partitions | increment | 719,716 | passed |

A rehearsal at 18d71fe, with 14 power losses and 3 partitions, passed for all five jobs with 7,890,139 rows. With `fsync` disabled in the two workers, one power loss then stopped both local sinks: SQLite was behind its truncation point, and Iceberg's metadata file was missing. So these runs can see a missing fsync.

**J, a fault of the broker.** The log saved 296 rows more than the producer had committed, which ended the run before its history check. The only broker lost power as a transaction was being aborted. In the one segment that was inspected, that transaction has no marker and the next one's commit marker follows. In all 24 partitions the sink's rows equalled, in order, those of a bare `read_committed` consumer. No consumer can detect this, so the run was repeated with the same checks and a broker that keeps its writes.

**Input that loses unsynced data.** Five topics without fsync lost their records in up to five power losses each, and the producer then wrote past the old offsets, in some cases while the workers were down or cut off. All five jobs stopped with "the broker's log was truncated", and no sink held a record from after a gap. The rehearsal had the same result with seven topics. The attempt on 18 machines has no result, because the first fault interrupted its set-up. In the rehearsal, a job whose unsynced input files disappeared stopped with "no such file", and its 59,801 saved rows were delivered once.

**Generator.** `fault-test failover --rate 500000` on 18 cores verified 204,225,642 rows. The longest of five checkpoints took 77 and 96 ms for a killed and a frozen blob node, 1,241 and 1,164 ms for a worker, and 1,096 and 937 ms for the leader.

**Simulator.** No seed failed in 1,400,001 to 1,430,000 and -1,430,000 to -1,400,001. All 24 planted faults were caught.

The machines of this audit took 34 core-hours.

## Fourth audit, at 25bc763

Run by a fifth tester, a model that had written none of the system or the fault test, with new seeds. No run failed. `docs/guarantees.md` gained two promises that other pages made.

**Reading 25bc763** found no way to lose or double a row, to deadlock or to delay a barrier. An early wake makes the same state change as the timer, under the same lock, and cuts still go ahead of polls. The fetcher runs the listener without its lock, and the scheduler calls no source while it holds its own. An announcement during a poll takes effect when that poll ends. Three smaller findings, none of them fixed by the audit:

| Finding | Evidence |
|---|---|
| K. [kafka-source.md](kafka-source.md#announcing-input) says that a faulty plug-in cannot cause a busy loop. That holds only for announcements during a poll. An empty poll without one renews the 16 early wakes, so false announcements between polls have no limit. The Kafka source announces only when its position has advanced. | With `WorkerFixture`, 10,000 announcements without rows, 1 ms apart, caused 10,000 polls. |
| L. `SourceReader` and `docs/embedding.md` promise a poll within 500 ms. Wake times are rounded up, so the bound is 534 ms, and it does not apply while the writer has no capacity. | The longest interval of an idle reader was 520 ms of simulated time. |
| M. No test of `SourcePollingTest` requires that an early wake removes the actor from `sleepingActors`. The code does so. | Its 20 tests pass without that line. They caught the other 8 of 9 mutations of the commit's worker code. |

The texts of K and L were then corrected, and `announcedInputCancelsScheduledPoll` covers M. No code changed.

**On one machine** of 8 cores each, for 480 s, with all eight sinks. Each seed ran once. That is 1,277 injections, at least 33 of each of the 28 kinds. Only the Kafka source announces input, so seed 14007 used a chained source that was patched outside the repository: it ran the listeners of open and closed readers at random, from two threads and within polls.

| Seed | Source | `--rate` | Coordinators | Interval | Faults | Rows | Result |
|---|---|---|---|---|---|---|---|
| 14000 | chained | 10,000 | 5 | 1 s | 141 | 3,601,655 | passed |
| 14001 | file | 10,000 | 3 | 100 ms | 182 | 3,456,539 | passed |
| 14002 | external | 10,000 | 3 | 250 ms | 157 | 3,779,205 | passed |
| 14003 | Kafka | 10,000 | 3 | 1 s | 181 | 3,801,672 | passed |
| 14004 | Kafka | 20 | 3 | 1 s | 181 | 23,487 | passed |
| 14005 | Kafka | 10,000 | 3 | 100 ms | 139 | 3,597,347 | passed |
| 14006 | Kafka | 200 | 5 | 100 ms | 132 | 86,537 | passed |
| 14007 | chained, announcing | 2,000 | 3 | 100 ms | 164 | 748,710 | passed |

**On 15 machines**: 3 coordinators, 5 blob nodes, 3 workers, PostgreSQL with `synchronous_commit = off`, a Kafka broker, the observer, and one machine with 2 workers for the input files, SQLite and the Iceberg warehouse. Those two workers formed a second cluster on the same coordinator and blob machines. `observe` was patched outside the repository to run several jobs on one cluster, to use that broker and those input files, and to read the two local sinks over HTTP. `HistoryChecker` was unchanged. The broker's files were exempt from the loss of unsynced writes, because of J.

Two runs of six simultaneous jobs had different fixed sequences of faults. Together those were 21 power losses, 9 partitions (3 one-way), 3 freezes, and 25 s of lost, repeated and reordered packets. The power losses hit every kind of server, three times all 14 at once, and one blob machine and one coordinator machine returned with empty data directories. The first submission of the file job was refused before any fault, because the observer lacked the input's path; it was submitted again with empty files of the same names there.

| Source | Workers | Sinks beside the PostgreSQL table | Rows, 18 faults | Rows, 16 faults | Result |
|---|---|---|---|---|---|
| Chained | 3 machines | sharded, upsert, increment, sharded increment, digest | 716,788 | 621,185 | passed |
| Kafka | 3 machines | the same five | 949,727 | 666,642 | passed |
| Kafka, `--rate 20`, 250 ms interval | 3 machines | increment | 17,914 | 13,312 | passed |
| External | 3 machines | upsert, digest | 740,718 | 556,989 | passed |
| File | 1 machine | SQLite, Iceberg | 594,578 | 577,996 | passed |
| Kafka | 1 machine | SQLite, Iceberg | 332,601 | 273,091 | passed |

**Simulator.** No seed failed in 1,500,001 to 1,530,000 and -1,530,000 to -1,500,001. Its source announces no input, so 1,600,001 to 1,630,000 ran with one that was patched outside the repository to do so, also falsely; none failed. All 24 planted faults were caught. They were compiled with `javac` in front of the built jars, and run with the arguments of `check-planted-faults`.

**Not repeated:** Flink, the generator and `fault-test failover`, and input that loses unsynced data. No run checked a checkpoint's duration or the latency of an early wake on real processes.

The machines of this audit took 28 core-hours.

## Does the test notice a broken system?

| Planted fault | Result |
|---|---|
| `truncate-before-commit.patch`, `assume-commit-succeeded.patch` | A 60 s run fails: the sink is behind its truncation point |
| `reclaim-behind-fastest-lane.patch` | A 60 s run fails: the coordinator refuses a truncation that skips rows |
| `JoinRule` joins on any majority | `DiskLossIT` fails: a leader is elected |
| All copies of a blob deleted by hand | `DELETION_AFTER_COMMIT`, which `DiskLossIT` asserts |

The three patches end in the progress timeout and not in the history check, because the system's own checks stop the readers first.

## Longest checkpoint when a node fails

`fault-test failover --rate 500000` at ad44df4, on the shared machine at load averages of 30 to 100. This is far below peak load, and should be repeated at 80% of it. All 209M rows were verified. Five repeats, in ms:

| Fault | While the node is out | After its return | Target |
|---|---|---|---|
| Blob node killed | 294, 42, 45, 71, 113 | 187, 50, 130, 92, 70 | 500 |
| Blob node frozen | 112, 30, 120, 280, 290 | 234, 76, 210, 259, 59 | 500 |
| Worker killed | 1498, 982, 1276, 1338, 1020 | 556, 1069, 852, 1280, 651 | 3,000 |
| Worker frozen | 1515, 515, 1176, 1237, 973 | 63, 53, 488, 274, 475 | 3,000 |
| Leader killed | 1226, 592, 594, 1085, 1107 | 72, 37, 29, 39, 32 | 3,000 |
| Leader frozen | 1378, 1331, 218, 733, 2019 | 42, 38, 28, 52, 342 | 3,000 |

## Faults that other systems had

| Kind, and where it was reported | Test |
|---|---|
| Reports are counted, not matched (Iceberg 17925) | `PhaseTrackerTest`, `StaleReportsIT` |
| An old leader keeps acting (Iceberg 16282) | `RatisLogTest`; freezes and partitions here |
| An older savepoint is restored (Iceberg 10892) | `ExternalCheckpointTest.olderSavepointIsRefused` |
| A lost commit reply, or a changed job id (Iceberg 16009, Redpanda 3039 and 9571) | `SinkContract`; `SINK_LOST_REPLIES` |
| An aborted epoch is replayed differently (Iceberg 11008, Redpanda 5026) | The chained source; `SqlSinkContract.matchesModelWithAnyBatchBoundaries` for upserts |
| A rescale between a checkpoint and its commit (FLINK-37747) | `ExternalCheckpointTest.commitMustMatchThePlanItWasStagedUnder`; `RESCALE` |
| A crash at the end of input (FLINK-37605) | The simulator, where inputs end during faults; no fixed sequence |
| A prepared commit expires (Flink's Kafka sink) | `ExternalCheckpointTest.pendingCommitOutlastsEveryTimeoutAndIsRepaired` |
| Delayed messages enter the next transaction (KIP-890) | `CheckpointCommandsTest`; the simulator; the proxy's late delivery |
| A failover between report and commit (Redpanda 6018) | The simulator; kills at 50 ms intervals |
| A corrupt minority is not repaired (NATS 7549) | `ReadTest`, `MaintenanceTest`; `BLOB_CORRUPTION` |
| Damaged metadata causes deletions (NATS 7556) | `DiskLossIT`, `BlobMaintenanceTest` |
| A voter loses acknowledged writes (NATS 7567, RATIS-1995) | `DiskLossIT`, `DiskLossTest` |
| A paused writer inserts late (ClickHouse 83491) | `RescaleIT`, `SinkContract.refusesCommitOfStaleWriter` |
| A sink outage exhausts the retries (Kafka Connect JDBC 648) | `SinkFailureTest`, `LongOutageIT`; the five sink faults |
| A bad row repeats good ones (Kafka Connect JDBC 380) | `SqlSinkContract.namesTheRejectedRowAndCommitsNothing` |

## Not covered on real processes under faults

Torn sectors, a file system that is really full, retractions in the keyed modes, a REST catalog, a replicated Kafka cluster with an unclean election, an Iceberg warehouse on a network file system, the loss of a Kafka broker or of Flink's processes among random faults (fixed sequences cover them, with power losses), and deletions under external checkpoints or on separate machines. No run on real processes is known to have reached the fix of H.

## Races in the tests themselves

All but the last were found by reading. The last appeared when the test JVM was paused for 0.4 to 0.8 s about once a second, which imitates a busy machine without using its CPU.

| Race | Fix |
|---|---|
| Raft tests chose ports inside other processes' reserved ranges; other tests released an ephemeral port before binding it | Every server's port comes from `LocalPorts` |
| Two tests damaged the first or newest blob file, which after a switch may be an uncommitted copy | They ask the leader for a committed blob |
| `AddColumnIT` had to act within two windows of 6.7 s | A sink rate and an invalid last row hold the state |
| Transport tests declared a peer silent after 600 ms | The production tick |
| A count of requests included an earlier call's abandoned attempt; a directory walk met a renamed snapshot | A distinct request; a walk that tolerates it |
| `FileToPostgresIT` had to finish its faults within 51 s of input | Lines of each file are invalid until the test corrects them, one for each fault |
| `RescaleIT` had to see a frozen worker's sessions before their successors ended them | The role cannot log in until they have been seen |
| `StaleReportsIT` lost its generation after a stall of 1.2 s | One coordinator in the test's process, with timeouts of 5 minutes. Its assertions are unchanged. |
| The corrupt snapshot test timed out, presumably after an election | An election timeout of 2 s, and no other candidate |

## A rolling restart on an overloaded machine

`RollingRestartIT` failed once at 40c9695 with a checkpoint of 4,076 ms, while two whole test suites shared 32 cores (a load of about 50, and a median
checkpoint of 136 ms). After the leader's stop, the transfer took 1.0 s, the nodes needed 1.6 s more to reach the new leader, and the new generation
started 0.3 s later. No single step was stuck, so a shortage of processor time is the likely cause. The same test in the other suite had a maximum of 794 ms.
The largest step turned out to be class loading on the new leader; see [../measurements/failover-under-load.md](../measurements/failover-under-load.md). The test is unchanged.
