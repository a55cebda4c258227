# An index build on an old partition stopped the sink

**Symptom.** Neither `append` nor `upsert` delivered a row in 20 s, while a plain `INSERT` succeeded.

**Cause.** Each transaction ran `LOCK TABLE`, which includes all partitions, to keep the checked definitions from changing.

**`LOCK TABLE ONLY` is not enough.**

- It still locks the base tables of a view. `EXPLAIN INSERT` locks only the view.
- The dead-letter table was locked in transactions without a dead letter.
- A partition can now gain a trigger between the check and the write. The check before the commit repeats such a transaction.
- A `DELETE` or `UPDATE` that joins the staging table locks every partition, also in the claim's check of privileges. Only constants prune at planning time.

**Constants only when needed.** A value beyond the statistics, such as today's date, is estimated at one row, which invites a quadratic nested loop. So the statement with constants disables nested loops, and may scan the written partitions instead. It runs only when `LOCK TABLE ... NOWAIT` fails; otherwise the plans are unchanged, for one more round trip.
