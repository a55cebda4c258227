# A later job hid a moved key, or stopped the first job falsely

**Found by** the developers of 0.4.0, and again by an independent model tester of the Kafka source. A second job upserted another column of 100 keys. The first job then applied an older row of each from a second split, without a stop. A later job in mode `increment`, or with its progress table in another schema, caused a false stop instead.

**Cause.** A checking sink that is alone in its table keeps each key's position only in `_vnode` and `_epoch`. A later job overwrote them. An `upsert` recorded the key, so that the first sink ignored the columns and had no position. Other modes recorded nothing, so the first sink took their positions for its own.

**Fix.** `PositionHandover` makes the first log record every key. Before the later sink first writes a key, it locks that key's entry in the first log's position table, copies the target's position into it, and adds a marker row. From then on only the entry counts. The first sink's fast path is unchanged, because it already compares with its entries. No feature level is needed: a worker of 0.4.0 ignores the markers, and honors the copied entries.

**Rejected or failed.** Leaving the columns as they are, like a grouped backfill, was built for SQLite and reverted: a delete still removed the position, and a required stop was lost. Copying the positions into the later job's own table would make the first sink read a second table in each transaction. Always recording every key runs at [about half the speed](../../../docs/key-order.md#cost).

**Cost.** A sink that is alone pays nothing. A joining sink locks and reads one more entry for each key, and needs privileges on the first job's position table. Not measured.

**Test.** `SqlKeyOrderContract.stopsAtAMovedKeyThatALaterJobHasWritten`, `passesTheRowsOfALaterJobWithAnotherMode`; `PostgresKeyOrderTest.checksBesideALaterJobWhoseProgressTableIsInAnotherSchema`, `stopsALaterJobUntilItMayWriteThePositionsOfTheFirst`
