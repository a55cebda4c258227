# A filter in the consumer's query left stale rows in a table in `upsert` mode

**Found by** an independent model tester of the Flink connector.

**Symptom.** 500 of 1,000 cards became blocked, and stayed active in Flink's result. The manual advised that filter.

**Cause.** A consumer skips the rows that fail its filter, so Flink never learned that a key's row was replaced.

**Fix.** The table is refused, with the advice to set `filtered_rows: delete`. A filter on key columns passes, since it treats all rows of a key alike. That setting is refused in `retract` mode, where its deletes would subtract rows that were never added. Each subtask checks again when it opens its reader, because the query can change. The source cannot repair this itself, because the filter's meaning belongs to the consumer.

**Cost.** None.

**Test.** `SqlSourceIT.consumerFilterMustSuitTheChangelogMode`.
