# A `PRIMARY KEY` that was added at a restore made a grouped sink count each key twice

**Found by** an independent model tester of the Flink connector.

**Symptom.** The planner demanded the key after `sink add`. After the restore, each of 1,000 keys had two rows in a grouped sink.

**Cause.** With the key, the restored aggregation stopped sending `UPDATE_BEFORE`, and the new `RetractionGenerator` had no row to retract.

**Fix.** The aggregation keeps sending it, and the generator passes it on. A plan whose new materializer would drop it, or whose Top-N would reorder it, is refused. See [the design](../../decisions/flink-sql-retractions.md).

**Cost.** Not measured.

**Test.** `SqlRetractionIT.primaryKeyCanBeAddedAtARestoreUnlessFlinkWouldDropRetractions`.
