# A Top-N with its rank, keyed by the ranked entity, never retracted a displaced row

**Found by** an independent model tester of the Flink connector.

**Symptom.** A top 10 of 1,000 cards left 513 rows in the sinks.

**Cause.** Flink takes the entity for the upsert key, but its operator updates by rank. For a sink that accepts upserts, it never names the displaced entity.

**Fix.** The sink asks for `UPDATE_BEFORE`. A key that moves up gets its new row before the former is retracted, so behind a Top-N the generator counts the retractions that are outstanding. A retraction without a new row by the barrier is saved as a delete. Before that rule, such a job stopped and asked for `sink.delete-on-update-timeout`. See [the design](../../decisions/flink-sql-retractions.md).

**Cost.** Not measured.

**Test.** `SqlRetractionIT.topNRetractsDisplacedRows`.
