# Merging partial aggregates in SQL sinks

A grouped query and mode `increment` share one writer in each database. The alternatives below were rejected by argument, and not measured.

**Null groups.** `IS NOT DISTINCT FROM` uses no index in PostgreSQL, and an expression index needs a substitute value for each type. So the table has `UNIQUE NULLS NOT DISTINCT`. `ON CONFLICT` alone would then find the null group, but it checks constraints against the partial aggregate: a delta of -2 fails `CHECK (total > 0)`. Groups with a null therefore have an `UPDATE` of their own. SQLite has one writer, and its `IS` uses the index.

**Groups that span vnodes.** Sorting each statement does not prevent deadlocks, because a transaction has several statements. A frequent group is locked until the commit, which serializes the transactions anyway. So they take one advisory lock on the table, whose queue is fair. The cost is that such a sink uses one server core, even if no group is frequent.

**`last` after `sink accept-order`.** An upsert skips the outdated row of a moved key. An aggregation would lose its count, so it applies that row without its `last` values.

**A wrong guess.** `(array_agg(x))[1]` does not select a value of an array column, since `array_agg` adds a dimension. Such columns are aggregated as text.
