# An insert that waited for its key's delete was ignored

**Found by** an independent model tester of Debezium. With `version_column: lsn`, the PostgreSQL, SQLite and Valkey sinks lacked the row, unless a tombstone lay between the two events.

**Cause.** PostgreSQL logs the heap insert, and then waits at the unique index for the deleting transaction. The insert commits later, with the lower `lsn`.

**Fix.** A delete raises its partition's minimum version, as a snapshot does, and of equal versions the later row wins. A tombstone at the next offset undoes that, because the key's versions restart there. So jobs with Debezium's defaults keep their values. Without a versioned sink, a change below that minimum makes the saved rows unproven for a later one.

**Open: a key in several partitions.** That takes `full_before` with several partitions, or several topics without `$topic` in the key. The insert's partition does not see the delete. `source.sequence` gives the last commit, but raising every change to it ties a transaction's own delete and insert, which the delete wins between partitions; that would lose rows in each long transaction that changes a primary key. Raising only inserts makes them win against their own later updates. An exact order needs the commit position and the change's, which do not fit one `int64`. A waiting insert and one that merely overlaps any commit have the same fields, so a stop would hit every busy table.

**Cost.** Without tombstones, overlapping changes get a raised `lsn`, and a later versioned sink may need `--from latest`.

**Tests.** `EventVersionsTest.raisesAnInsertAboveADeleteThatNoTombstoneFollows`, which failed before, and the expected failure `ordersAWaitingInsertAfterADeleteIfKeysCanBeInSeveralPartitions`.
