# Tables that lose, skip or quote rows

## Unlogged tables

The check ran only at the claim, so `SET UNLOGGED` during a load went unnoticed. Checking in each transaction is not enough either: the crash also removes the rows that were committed earlier, and after `SET LOGGED` the sink would continue past them. The server keeps no record that a table was reset. So when the sink finds an unlogged table it creates an unlogged marker with one row, which the same crash empties. A table that is set unlogged, emptied and set logged between two of the sink's connections is still not noticed.

`ATTACH PARTITION` does not conflict with the transaction's lock, so a partitioned table is checked again before the commit. With 1,000 partitions and commits of 5,000 rows, the two checks cost 102-109k against 75-79k rows/s.

The first version ran the recursive catalog query in every transaction. Now one lookup in `pg_class` decides whether it is needed. These are shares of a bare `COPY`, from `benchmarks/run-connectors postgres append` at a load average of 16 to 44. The first and last rows alternated.

| Version | 100,000 rows per commit | 2,000 | 500 |
|---|---|---|---|
| Before | 81%, 81%, 86% | 82%, 88%, 87% | 90%, 75%, 77% |
| Recursive query, one run | 82% | 77% | 65% |
| One lookup | 82%, 84%, 76% | 87%, 81%, 83% | 69%, 81%, 77% |

A cluster's catch-up over 16 connections ran at 0.91, 0.84 and 0.90 of plain `COPY`, with load averages of 26, 79 and 63 after the runs. The earlier version was not run beside it.

## Skipped rows

Refusing all tables with triggers or row security would stop working jobs. Comparing row counts alone rejects two ordinary triggers: routing to child tables, and skipping an update that changes nothing. So `append` adds the transaction's inserts into child tables to the count, and `upsert` reads the keys back, only on tables that can skip rows. A row that a policy hides cannot be told from an absent one, so that delete is rejected.

In SQLite, `INSERT OR ABORT` overrides a constraint's `IGNORE` or `REPLACE`, but also `INSERT OR IGNORE` in trigger bodies. It is used only if the table has such a constraint.

## Sums of floats in SQLite

Rejecting every sum that a `REAL` rounds would stop a created table at the first computed float. `TEXT` would change the type of sums that were right. A column without affinity keeps a `REAL` while that is exact, and text otherwise; its price is that queries must cast. An existing `REAL` column rejects.

## Duplicate JSON keys

Creating `json` instead of `jsonb` would not help existing tables, so the sink parses each value. It ran at 258-297k rows/s against 222-257k before, so the cost is below the noise.

## Values in errors

Removing the row's values from a message fails for values that a trigger has transformed. A list of safe SQLSTATEs fails too, because `RAISE` can choose any state and fill the column and constraint fields, and dynamic SQL puts values into table names. Once a transaction has sent rows, an error is rebuilt from its state, and from catalog names only if no function raised it. The exception is not kept as a cause.
