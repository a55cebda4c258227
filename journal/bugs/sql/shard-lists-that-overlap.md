# Two jobs listed overlapping shards

**Problem.** One cluster filled the shards `[x, y]` in mode `increment`. A second one, with other input and the same keys, was accepted with `[x, z]` and with `[x]`. Keys ended in two tables. The check compared only shard counts and indexes, and only for a sharded sink.

**Fix.** Before its first row, a keyed sink requires the previous writer of each shard to be a writer of its other shards. A keyed sink of one shard stops if its previous writer had several. Only the newest writer counts, because it was compared with the earlier ones. So the operator confirms a move once, and not for each later job.

**Limit.** A previous writer counts only once the table has rows. Two jobs that start together on empty tables are [compared by their registrations](shard-lists-on-empty-tables.md).

**A renamed progress table.** Records count only in the progress table of their recorded name, to exclude copies. After a rename, a second cluster replayed a file into a table without `_vnode`. A table with rows and a sink's comment, but no record, now stops the sink. A detached partition has no such comment, and that case is open.

**Tests.** The `stopsAKeyedSink` cases of `SqliteShardOwnershipTest`, and `PostgresOwnershipTest.stopsAtAMarkedTableWhoseProgressTableWasRenamed`.
