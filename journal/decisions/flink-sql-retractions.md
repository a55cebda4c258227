# The SQL sink asks Flink for retractions

## Problem

For a table with a primary key, 0.4.0 [asked for an upsert stream](flink-sql-and-source.md#retractions) and rebuilt retractions from its own state. Testers found six bugs in that. Flink plans some joins and Top-N queries wrongly for upserts, the state is empty after a second start, and deletes by key fail Flink's own constraint check.

## Options

The planner's source of 1.20.3, 2.0.1, 2.1.1, 2.2.0 and 2.3.0 decided. Only the last option was built.

| Option | Problem |
|---|---|
| Keep upserts, and refuse the plans that Flink gets wrong | It refuses ordinary queries, and knows only the cases that were found. |
| Always answer `ChangelogMode.all()` | From 2.2 Flink then omits the materializer that orders a key's changes after a join, so savepoints with its state do not restore. 2.3 also refuses `ON CONFLICT`, which it demanded before. |
| Answer with the kinds that the planner asks about | It depends on how the planner asks. The connector supports a fixed list of Flink releases, and the tests run the oldest and the newest. |

The planner asks with `UPDATE_BEFORE` when it chooses the query's changelog, and without it when it decides on the materializer. So the third option gets retractions, and keeps the materializer wherever 0.4.0 had it.

## The generator

It still retracts its own stored row, because the materializer emits upserts, and because a retraction of `CURRENT_TIMESTAMP` differs from its row. It has three more rules.

- It passes on the retraction of an unknown key only if the log had rows before its state began. Otherwise a change stream that begins within a table's history would subtract rows that were never added.
- Behind a Top-N it keeps replaced rows, and skips as many retractions, or [compares their values](../bugs/flink/top-n-with-ttl-keeps-deleted-row.md) if state can expire. It also saves a displaced row as a delete. Counting for every query would let a repeated insert of a change stream outlive its delete.
- It holds a retraction until its key's next row, or the barrier. The halves of an update then stay adjacent, as in 0.4.0, although several subtasks send to it.

`QueryOperators` finds those operators by their names. Flink tells a sink nothing else about its plan.

## Savepoints of 0.4.0

Eleven jobs took savepoints with the jar of 0.4.0, and were restored with the new one on Flink 1.20.3 and 2.3.0. All logs then equalled SQLite's result for the same input.

| Query | Restore |
|---|---|
| Aggregation, `HAVING`, Top-N, key join, foreign key join, copy in `retract` mode, inserts with and without `sink.parallelism` | Unchanged |
| Join over a source in `retract` mode; aggregation over a log with a watermark | Flink refuses, because an operator is gone and the later ids change |
| Copy in `upsert` mode | Unchanged on 1.20. From 2.1 the plan gains a `ChangelogNormalize`, whose empty state would drop deletes without an error, so the sink refuses. |

`'plan-version' = '0.4'` restores the last two kinds. It also keeps the planner's bugs for them. The connector cannot choose that version itself, because the plan is made before the savepoint is read.

## Cost

Flink now sends the `UPDATE_BEFORE` rows through its operators and the sink's shuffle. The log has the same rows as before, except for the rows with nulls that an outer join emits within an update. Not measured.
