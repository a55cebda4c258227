# A table in `upsert` mode could not have a watermark

**Found by** an independent model tester of the Flink connector.

**Symptom.** Flink 1.20 failed at each delete with "RowTime field should not be null". From 2.1, the planner threw `IndexOutOfBoundsException`.

**Cause.** Flink put its watermark assigner directly after the source, whose deletes have only their key.

**Fix.** The source accepts the watermark from the planner, and skips deletes. Declaring whole deletes would be false for tombstones.

**Cost.** The operator ids of such a job change, so a savepoint of 0.4.0 needs `'plan-version' = '0.4'`.

**Test.** `SqlSourceIT.upsertTableWithAWatermarkReadsDeletes`.
