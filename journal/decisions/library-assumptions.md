# Assumptions about libraries, and unsafe defaults

A model read the changes from `29180a6` to `18d71fe` against the source jars of Ratis 3.3.0, netty-transport 4.2.21, kafka-clients 4.4.0, the PostgreSQL driver 42.7.15, iceberg-core 1.12.0 and flink-runtime 2.3.0. The SQLite driver, zstd-jni and Hadoop were not reread.

| Assumption | Result |
|---|---|
| Ratis: entries in flight keep their order of submission | Holds. One thread submits, and `submitClientRequestAsync` appends under the server's lock before it returns. |
| Ratis: an entry can follow a refused one | It can, because a leader refuses entries during a handover and accepts them again if that fails. A writer stages one cut at a time, and a commit is checked against the staged cuts, so the gap is harmless. `ExternalCheckpointTest` now has that case. |
| Ratis: a waiting entry is not appended in a later term | Holds. `preAppendTransaction`, which checks the term, runs under the log's write lock. |
| Ratis: `notifyLeaderReady` may answer held probes | Holds. It follows the commit of the term's first entry. |
| Ratis: the commit marker never leads the disk, although it is now written after the entry is passed on | Holds. The commit index is at most the flush index. |
| Netty: a keepalive that has arrived is read before the silence timer fires | Not always. The loop alternates sockets and tasks, so a pause between the two reverses them. `HedgeTimer` allows for that, and a wrong verdict only switches blobs. |
| PostgreSQL: a failed `BEGIN; ...` is never committed | Holds, because every error closes the connection. The driver's `rollback` would throw, since auto-commit is still on. |
| Flink: a checkpoint waits for the raw state future, and the committer is added through the overridden `transform` | Holds |
| Kafka: every change of a topic id reaches `onUpdate` | Holds, but the check would have passed unnoticed in a version without that call. A fetch before any update is now an error. |
| Kafka: a missing private field gives a clear error | **Wrong.** The status showed only the root cause, `NoSuchFieldException: delegate`, and each retry left a consumer open. The reflection stays, since the public alternative ran at 63% of the bare consumer's speed. |
| Iceberg: a commit to a JDBC catalog is durable | **Wrong** on a PostgreSQL server with `synchronous_commit = off`, which only the PostgreSQL sink overrode. A crash could undo a snapshot after the log had reclaimed its rows. The catalog's connections now override it too. |

Of the documented defaults, one could lose a row. Kafka jobs shared the directory `corrections`, so a `.skip` file for one job, or for an earlier topic of the same name, also skipped a record that another job rejected. Each submission now gets its own directory. The job's name would not do, because a recreated topic is usually read under the same name.

Two smaller faults:

- The history showed only the last completion time that awaited replication, and a time whose entry was refused was lost. `CompletionRecorder` keeps and repeats each one.
- `protoc` leaves the source of a removed message. The plug-in's `cleanOutputDirectories` works only without incremental generation, which would make each build without changes (4 s) nearly a full one (19 s). So the launcher deletes the generated sources of changed modules, and a plain `mvn` still needs `clean` in that case.
