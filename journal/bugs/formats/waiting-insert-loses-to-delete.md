# An insert that waited for its key's delete was ignored

**Found by** an independent model tester of Debezium. With `version_column: lsn`, the PostgreSQL, SQLite and Valkey sinks lacked the row, unless a tombstone lay between the two events.

**Cause.** PostgreSQL logs the heap insert, and then waits at the unique index for the deleting transaction. The insert commits later, with the lower `lsn`.

**A failed fix.** Each delete without a tombstone raised the minimum version of its whole partition. That needs no keys, but an independent model tester showed that a raised update then wins against its key's later update in another partition, after an increase or with routing by a column. It also refused a later versioned sink on every busy table.

**Fix.** A partition keeps the positions of its last 1,024 deletes that no tombstone has followed, 16 of them in its offset, and raises only an insert of the same key. Of equal versions the later row wins. No other change can lie between the two, so that is right in every partition.

**Open: an older delete.** A transaction can stay open for any number of later deletes, so no bounded state is exact. Reading the partition again at each insert below the highest delete would be, but that is most inserts of a busy table.

**Open: a key in several partitions.** That takes `full_before` with several partitions, or several topics without `$topic` in the key. The insert's partition does not see the delete. `source.sequence` gives the last commit, but raising every change to it ties a transaction's own delete and insert, which the delete wins between partitions; that would lose rows in each long transaction that changes a primary key. Raising only inserts makes them win against their own later updates. An exact order needs the commit position and the change's, which do not fit one `int64`. A waiting insert and one that merely overlaps any commit have the same fields, so a stop would hit every busy table.

**Cost.** One key hash for each delete, and for each insert while a delete is kept; not measured.

**Tests.** `EventVersionsTest.raisesAnInsertAboveADeleteThatNoTombstoneFollows`, which failed before, `raisesNoChangeAboveTheDeleteOfAnotherKey`, and the expected failure `ordersAWaitingInsertAfterADeleteThatItsReaderLacks`.

**A second failed attempt.** The partition kept the highest position of the deletes that had left its list, and stopped at an insert below it. After 1,025 deletes, that stopped the waiting insert, and equally the insert of a key that was never deleted. That is any insert that overlaps a bulk delete, and only an option that restores the bug could continue it, so it was discarded.
