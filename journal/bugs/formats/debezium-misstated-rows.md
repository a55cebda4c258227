# Five kinds of table differ from their Debezium copy

**Found by** an independent model tester who read other projects' bug reports.

**Symptom.** An unchanged TOAST array and a generated column became null, a null became the default, a deferrable key lost 19 of 20 rows, and deletes under another replica identity named the key 0.

**Cause.** The events are incomplete or wrong before the source reads them.

**Fix.** The array stops its partition; see `debezium-toast-placeholder.md`.

For the generated column, each offset keeps the columns that had a value in a snapshot event, and `FieldHistoryCheck` stops at the next streamed row if it lacks their fields. The set is cleared by the first streamed row that passes. Keeping every field ever seen would stop the job at each dropped column. An independent model tester showed that a partition without a snapshot row still stored null. Before its first event, a partition now takes those columns from the first 100 records of every partition (`SnapshotSample`), even if they precede the job's start. If they have no snapshot value of the column, its field is absent as one is that has not been added yet, so that case stays.

The others cannot be told from correct changes by their events, and `docs/connectors/formats.md` has the setup that avoids each. A replaced null equals an update to the default. A delete under another replica identity equals the delete of the key 0. A deferrable key's shift is "delete 1, insert 2, delete 2, insert 3", which equals moving one row twice.

One load had left 190 extra rows in each copy. Removing Kafka Connect's offset at a kill reproduced that with 299 rows: its new snapshot omitted their deletes, and all three copies had exactly the topic's keys.

**Cost.** A column that is dropped between a snapshot and the next change needs `debezium.absent_columns`. A prefix in the offset during a snapshot. A partition's first event waits for the sample.

**Test.** `ConnectRecordTest.rejectsAStreamedEventThatLacksAFieldOfTheSnapshot`, `MissingRecordsTest.snapshotColumnsSurviveARestartWithPendingDeadLetters`, `LateKeyMoveTest.partitionWithoutASnapshotRowKnowsTheColumnsOfTheSnapshot`. The rest is the expected failure `rejectsAnEventThatMisstatesItsRow`.

The sample was later replaced; see `debezium-absent-fields.md`.

**A second look,** with the original script on Debezium 3.7.1: the array and the generated column stop their partitions, and the other three tables still differ silently.

| Case | A correct input with the same events | A stop would hit |
|---|---|---|
| Null becomes the default | A row that has the default | Every nullable column with a default |
| A delete names the key 0 | The delete of row 0 with its whole old row | That delete, also in MySQL and after each repeat of an event |
| A deferrable key shifts | One row that moves twice, if the rows are equal apart from the key | Unequal rows could be told apart, but only with every key that a transaction has moved in the split's offset, which is unbounded |

The settings and the source's catalog would decide each, but a job has no connection to Kafka Connect or to that database.

**Attempts,** on events captured from Debezium 3.7.1. The replaced null now stops in streamed events; see `debezium-default-replaces-null.md`. The other two were built, run in the decoder, and discarded.

| Attempt | It fixed | It broke |
|---|---|---|
| Stop at a delete of the key 0 | The delete of row 5 under `REPLICA IDENTITY USING INDEX`, whose `before` is `{id: 0, token: "c", note: null}` | The delete of row 0 under `FULL`, a documented setup, which had the same key and the same `before` |
| Drop a key change's delete if the preceding event has moved a row to that key | `SET id = id + 1` on the rows 1 and 2 under a deferrable key, which must leave 2 and 3 | Moving row 1 twice in one transaction, which must leave only 3, and kept 2. Apart from log positions and transaction ids, the rows and key headers of the streamed events were equal. |

Both pairs differ only in rows from before those events, which a job may never have read.
