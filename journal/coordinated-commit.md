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

## Speed

`IcebergTimingIT` (`-Depochlog.timing=true`) alternates one lane on a real cluster with Iceberg's generic Parquet writer and commit. The sink's time includes the fetch, the decode, the protocol and the truncation; the bare writer's records are already in memory. The machine was shared, with a load average near 50 on 32 cores, so compare only within a line.

| Version | Rows | Sink | Bare writer | Share of its speed |
|---|---|---|---|---|
| First | 3.7, 15.1, 16.3, 6.5 million | 16.3, 56.4, 76.5, 34.7 s | 11.0, 39.3, 63.1, 25.4 s | 67, 69, 82, 73% |
| Now | 1.8, 2.3, 3.9 million | 9.9, 12.2, 20.9 s | 8.1, 11.4, 18.4 s | 82, 94, 88% |
| Now, against a bare writer with the same dictionary size | the same | the same | 6.0, 7.6, 12.7 s | 60, 62, 61% |
| First, 38 warm commits | 20,000 | 168-320 ms | 116-208 ms | 47-84% |
| Now, 13 warm commits | 20,000 | 296-485 ms | 205-308 ms | 54-88%, median 62% |

The target of 80% is met for large inputs against Iceberg's defaults, and missed against an equally tuned writer and for small commits. I did not profile the worker, so the remaining gap is unexplained. A small commit pays a status poll, several round trips and a Raft command that the bare writer does not.

I expected boxing in `RowView` to dominate. A profile of the connector alone put most samples in Parquet's dictionary hashing, which starts again in each row group. The time for 400,000 rows, two runs each, with the file between 28.4 and 28.6 MB in all:

| Dictionary limit | 2 MiB (Iceberg's) | 256 KiB | 64 KiB (chosen) | 32 KiB |
|---|---|---|---|---|
| CPU, ms | 1,950, 2,258 | 1,602, 1,502 | 1,342, 1,296 | 1,197, 1,268 |

That is one data set. Columns with tens of thousands of long repeated strings may compress worse; the table property overrides the limit.

A range also starts at the checkpoint now, and not at the next 50 ms tick. The noise of the second run hid any gain.
