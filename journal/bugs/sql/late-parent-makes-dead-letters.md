# A missing partition or a late parent row made dead letters of valid rows

**Found by** an independent model tester of the connectors, by reading; the tests reproduced both.

**Cause.** Both are constraint violations, which counted as the row's fault. But a partition may be created late, and two sinks have no order.

**Fix.** The sink stops, and continues by itself once the table takes the row. A foreign key counts if its other table has the
column `_vnode`, or [a sink has marked it](foreign-key-without-positions.md). Any other foreign key still makes dead letters, since checking rows against a fixed table is a common use of them.
SQLite does not say which foreign key has failed, so there any such key of the table counts.

**Cost.** A row with an impossible partition key, or whose parent never arrives, stops the sink until a `DEFAULT` partition exists or the constraint is dropped.
An independent model tester showed that the sinks of a parent and a child table can also wait for each other, because each rolls back
the change that the other needs. That is open.
The expected failure is `PostgresRejectionContract.commitsTheRowsThatTheSinkOfAChildTableWaitsFor`.

**No complete fix is possible** while a vnode's rows are applied in order. Let the parent's vnode delete key 1 and then insert key 2, and let the child's only row move its reference from 1 to 2.
The delete needs the child's row, that needs the insert, and the insert follows the delete. So neither sink can apply its first row.

Committing the rows before the refused one would resolve the other order, which is that of the expected failure. It was not built: progress states that a vnode has all rows of an epoch
(`VnodeProgress`), and both changes can be in one epoch.

**Tests.** `PostgresRejectionContract.stopsAtARowWhosePartitionIsMissing`, `SqlValidRowContract.waitsForAParentRowOnlyIfASinkWritesItsTable`, `stopsAtADeleteThatTheRowsOfAnotherSinkStillReference`.
