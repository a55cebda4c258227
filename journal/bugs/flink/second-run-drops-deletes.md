# The SQL sink dropped the retractions of keys that an earlier run had written

**Found by** an independent model tester of the Flink connector.

**Symptom.** A batch job loaded 1,000 keys, and a streaming job without state sent 300 deletes and 300 updates. The log got no retraction. The `upsert` sink kept 1,000 keys, and a grouped sink counted 1,300.

**Cause.** `RetractionGenerator` emitted retractions only from its own state, and the sink asked Flink for no `UPDATE_BEFORE`.

**Fix.** The sink gets Flink's retractions, and passes on those of unknown keys if the log had rows before its state began. If an operator of Flink would drop them first, the start is refused. See [the design](../../decisions/flink-sql-retractions.md).

**Cost.** Not measured.

**Test.** `SqlRetractionIT.secondRunRetractsTheRowsOfTheFirst`, `secondRunIsRefusedIfFlinkWouldDropItsDeletes`.
