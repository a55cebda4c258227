# Coordinated commit

An Iceberg table takes one commit at a time, and each commit adds a snapshot to its metadata. Lanes that commit every epoch by themselves would conflict and flood it. So all lanes must agree on a range of epochs, and one commit must cover it exactly once. The protocol choices below were made by reasoning; only the speed was measured.

## Protocol

| Question | Chosen | Rejected |
|---|---|---|
| Who picks the range | The coordinator | Each lane, by count or size: under skew or after a crash they pick different epochs and wait forever |
| Progress in the table | One epoch and one row count | Sequences for each vnode: 4,096 numbers in every snapshot summary. An epoch alone cannot tell a rollback from empty epochs, which make no snapshot |
| Replicated state | Only the truncation | A prepared commit in Raft: a second state to reconcile with the table, to save staging one bounded range after a crash |
| A commit that nobody recorded | The lanes count its rows from the indexes, and the count must match | Staging it again and discarding the files |
| Fencing | Compare-and-set on the progress | A generation in a table property: a REST catalog checks only the branch head, so a property fences nothing there |
| Reading ahead during a commit | None: the scan ends with the range | Prefetching would hold memory while waiting for other lanes |

A stale committer may win. That is harmless, because it too holds a whole range that starts at the table's progress.

Three races shaped the messages:

- Two phases of one generation can end at the same epoch and start at different ones, after a stale committer has won. A delayed report of the first would double rows, so a report also carries a random task id.
- A lane that reconnects could stage a task again while its first report is still in flight, and read epochs that are reclaimed meanwhile. It keeps its last result and resends that.
- A deposed leader could hand out a range that is already reclaimed. A stage task is sent only after leadership is confirmed.

A lane reuses `TransactionWriter` for the scan, with a last epoch. The simulator passed its first 1,000 seeds with a quarter of the sinks coordinated: 99 reached a refused table commit and 22 a table ahead of its truncation point.

## Iceberg

**Not `AppendFiles.commit()` with `validateWith`.** In the source of 1.12.0, the JDBC pool repeats an update after a connection failure. If the first one applied, the repeat is reported as a conflict, the retry fails validation, and the clean-up deletes the manifests of the committed snapshot. I read this and did not reproduce it. The committer instead calls `apply()`, checks the progress of that base and commits against it, and deletes nothing.

**Expiry.** Other writers' snapshots and an expiry can remove every snapshot with progress. A table property alone survives a rollback, and would hide it. So the summary is the truth, and the property, with the snapshot's sequence number, counts only if all retained ancestors are newer.

**Hadoop.** Parquet needs its `Configuration` and codec classes. The shaded client JAR files are 50 MB; `hadoop-common` and the MapReduce core without their dependencies, plus four small libraries, are enough. The whole connector is 36 JAR files and 40 MB, and is loaded on first use. Iceberg's local output does not fsync, so `LocalFileIo` does.

Checked again against the source of 1.12.0:

| Topic | Result |
|---|---|
| Unknown commit state | Holds: the repeat finds the progress moved, or loses the compare-and-set. Only `SnapshotProducer.commit` cleans up, and it is not called. |
| Retries and validation | Holds: `apply()` refreshes and validates, and `UpdateRequirements` asserts the table's UUID and the head of `main`. `CatalogHandlers` reports a stale sequence number, after a commit to another branch, as a conflict. |
| Expiry, rollback, orphan files | Hold, as the existing tests show |
| Branches | Holds; now tested |
| Type promotion | **Fault:** widening `int`, `float` or a decimal stopped the sink. Fixed, with a test. |
| Write defaults (format 3) | **Fault:** a column that the job lacks got null instead of its default, and a required one stopped the sink. Fixed, with a test. |
| A last commit from the future | The constructor of `TableMetadata` refuses a snapshot or metadata date over 60 s before the previous one. The sink cannot date its commit later: `TableMetadata.Builder` reads the system clock, and a REST catalog builds the metadata again with its own. Rewriting the JSON would work for JDBC only, and would spread the wrong date to snapshot expiry. So the sink waits, and `CommitClock` names the cause. **Faults** of the first check: it missed schema changes, a snapshot dated after its metadata and a REST catalog's refusal, and each retry left manifests behind. |

## Speed

`IcebergTimingIT` (`-Depochlog.timing=true`) alternates one lane on a real cluster with Iceberg's generic Parquet writer and commit. The sink's time includes the fetch, the decode, the protocol and the truncation; the bare writer's records are already in memory. The machine was shared, with a load average near 50 on 32 cores, so compare only within a line.

| Version | Rows | Sink | Bare writer | Share of its speed |
|---|---|---|---|---|
| First | 3.7, 15.1, 16.3, 6.5 million | 16.3, 56.4, 76.5, 34.7 s | 11.0, 39.3, 63.1, 25.4 s | 67, 69, 82, 73% |
| Second | 1.8, 2.3, 3.9 million | 9.9, 12.2, 20.9 s | 8.1, 11.4, 18.4 s | 82, 94, 88% |
| Second, against a bare writer with the same dictionary size | the same | the same | 6.0, 7.6, 12.7 s | 60, 62, 61% |
| First, 38 warm commits | 20,000 | 168-320 ms | 116-208 ms | 47-84% |
| Second, 13 warm commits | 20,000 | 296-485 ms | 205-308 ms | 54-88%, median 62% |

These versions missed the target of 80% against an equally tuned writer and for small commits. A small commit pays a status poll, several round trips and a Raft command that the bare writer does not.

I expected boxing in `RowView` to dominate. A profile of the connector alone put most samples in Parquet's dictionary hashing, which starts again in each row group. The time for 400,000 rows, two runs each, with the file between 28.4 and 28.6 MB in all:

| Dictionary limit | 2 MiB (Iceberg's) | 256 KiB | 64 KiB (chosen) | 32 KiB |
|---|---|---|---|---|
| CPU, ms | 1,950, 2,258 | 1,602, 1,502 | 1,342, 1,296 | 1,197, 1,268 |

That is one data set. Columns with tens of thousands of long repeated strings may compress worse; the table property overrides the limit.

A range also starts at the checkpoint now, and not at the next 50 ms tick. The noise of the second run hid any gain.

### Profile of the worker

| Finding | Change | Effect |
|---|---|---|
| About a quarter of the lane's samples were in the boxing and the wrappers of the row-wise writer. | `BatchWriter` copies 128 rows of one column at a time. | Large backlogs went from 52-62% of the equally tuned writer to 80-104%, on a noisy machine. |
| `Tasks.waitFor` polls a thread pool with a sleep of 10 ms. | Manifests are scanned and written on the calling thread. The bare writer got the same setting. | Not timed alone |
| Half of a file of 20,000 rows went into dictionaries that Parquet then abandoned. | `DictionaryAdvisor` skips them for 15 files. | The connector alone writes those rows in about 60 ms instead of 105, with files 1% smaller. Files of 400,000 rows are no faster. |

I suspected the worker's limits on inlining. With the JVM's defaults, 400,000 rows took 900 to 1,140 ms against 920 to 1,170, so they are not the cause.

Writing ahead of Iceberg's row count is safe only if row groups end between chunks. Equal minimum and maximum check counts ensure that, and `BatchWriter` fails the file if they ever do not. Parquet's own file writer would avoid this, but would have to repeat Iceberg's handling of table properties; it was not built.

Before the advisor, a small commit took about 20 ms until its first rows, 5 for the refresh, 12 to open the file, 100 to write, 18 to close, 8 for the report, 27 to commit and 14 for the truncation and the test's poll. The bare writer has no counterpart to 47 ms of that, so every gain that both sides get lowers the ratio.

The connector's page has the later of two runs of this version. In the earlier one, beside a Kafka benchmark on the same disk, backlogs took 6.8, 5.3 and 4.8 s against 5.0, 5.1 and 4.7 s, or 4.4, 4.2 and 5.4 s without the useless dictionaries. Small commits took about 220 ms against 190 and 130.

### Timeline of a small commit

Against the writer without useless dictionaries, which is tuning that the sink already has, 20,000 rows took 223, 183 and 208 ms against 113, 116 and 100; the last two runs had timers or a profiler. Temporary timestamps in the coordinator and the worker gave these medians. The columns are separate runs on a busy machine.

| Step | Before, ms | After, ms | Change |
|---|---|---|---|
| Task, poll, indexes and blocks | 22 | 21 | None. The epoch is one read, so starting at its first block would gain nothing. |
| Refresh of the table | 4.4 | 0 | The committer loads the new metadata and manifest list right after its commit (2.0). The rest runs during the fetch. |
| Building the Parquet writer | 11.3 | 0 | Hadoop parsed `core-default.xml` for each file, and `ParquetClassLoader` hides it (6.5). The rest runs during the fetch, in `prepareStaging`. |
| Decoding, writing and closing | 87 | 78 | None; a longer run is warmer |
| Report | 5.7 | 2.3 | It no longer waits until the task is offered again |
| Commit task and first check | 5.3 | 4.2 | The early check uses cached metadata. The check that decides still refreshes. |
| Manifests | 14.7 | 11.2 | The prefetched manifest list |
| Catalog commit | 6.4 | 6.5 | |
| Truncation and the test's poll | 13 | 13 | |

The run with the timers took 149 ms against 112, or 75%, and its second half 140 against 119, or 85%. The benchmark now makes 60 commits instead of 30, for both sides, which by itself favours the sink: its worker is still compiling in the first half. Runs in which other processes load the disk swing either way, from 53% (before `prepareStaging`) to 121%. Encoding a lane's columns in several threads was not built: more lanes do the same, and the bare writer has one thread.
