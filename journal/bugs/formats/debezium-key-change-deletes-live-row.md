# A change of the primary key deleted a live row of another key

**Found by** an independent model tester of the connectors. With `full_before` and `version_column: lsn`, 81 of 100 rows were missing after an update of their primary keys.

**Cause.** Debezium sends a delete and an insert with one `lsn`, usually to two partitions, and a delete wins such a tie.

**Fix.** While a sink has a version column, a delete with the header `__debezium.newkey` gets the position before its own. It still follows the row's earlier changes, and precedes the insert. A time or a table's column as the version has no such gap, and keeps the documented rule for ties.

**Rejected.** Omitting the delete leaves the old row if the job's key changes in the same update, which the event does not show.

**Cost.** Not measured.

**Test.** `EventVersionsTest.ordersTheDeleteOfAChangedPrimaryKeyBeforeItsInsert`.
