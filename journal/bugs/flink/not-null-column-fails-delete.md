# On Flink 2.3, a delete failed a SQL job with a `NOT NULL` column

**Found by** an independent model tester, from situations that users of other systems have reported.

**Symptom.** A copy of a log in `upsert` mode failed at the first tombstone. With the setting that Flink's error advises, all 100 deletes were lost.

**Cause.** `ChangelogMode.upsert()` accepts deletes that have only a key from Flink 2.1 on, and Flink's constraint check rejects their nulls before the sink.

**Fix.** The sink asks for whole deletes. See [the design](../../decisions/flink-sql-retractions.md).

**Cost.** Flink keeps the source's rows in a `ChangelogNormalize`, as it does in 1.20. Not measured.

**Test.** `SqlRetractionIT.deleteByKeyPassesANotNullColumn`.
