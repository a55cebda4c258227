# A `retract` table with a `PRIMARY KEY` never removed rows that a filter had removed

**Found by** an independent model tester of the Flink connector.

**Symptom.** 500 of 1,000 keys left an upstream `HAVING`, and stayed in the second job's sink.

**Cause.** The log holds such a removal as an `UPDATE_BEFORE` alone. Flink assumes that a table with a key pairs its updates, and drops that row for an operator that accepts upserts.

**Fix.** `RecordEmitter` holds an `UPDATE_BEFORE` until the next row of its vnode or the epoch's end, and emits it as a delete unless that row replaces it. The held row counts as unread, so it needs no state. Both halves are emitted in one call. Without that, a checkpoint between them gave a tombstone in `PipelineModelIT` once the sink asked for retractions. In `upsert` mode this replaces a look-ahead that ended at each batch.

**Cost.** Not measured.

**Test.** `SqlSourceIT.retractionWithoutASuccessorBecomesADelete`, `RecordEmitterTest`.
