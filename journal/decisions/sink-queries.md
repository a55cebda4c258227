# A sink's query

## Problem

Every sink got every column, `increment` summed identifiers, and there was no count, maximum, time bucket or filter. Each feature table needed its own job, which parsed the topic again.

## Parser

| Option | Result |
|---|---|
| Trino 484 | A strict grammar and a small tree. It failed 3 of 15 ordinary PostgreSQL conditions: `::` casts, `TIMESTAMP WITH TIME ZONE '...'`, and integers beyond 64 bits. |
| JSqlParser 5.4 | Chosen. It parsed all 15, and is one JAR of 2 MB without dependencies. Version 5.3 depends on JMH. |

JSqlParser accepts the modifiers of many dialects, and an ignored one would be a wrong result. So the planner rebuilds each statement and call from the parts that it has read, and refuses any difference in their SQL text. The parser also takes a column named `hour` for a unit of time.

Only the command line parses. The plan is a protobuf message with a dozen operators, so a later parser cannot change a running sink's meaning.

## One output row for each log row

The evaluator maps a log row to at most one row of the output schema. With `GROUP BY` that is its partial aggregate: a count of 0 or 1, or the argument, or null where `FILTER` fails. The combining tables, the delivery of single rows, dead letters and the check of key order then work as they did for `increment`. A table of combined rows stands for a range of log sequences, and may have no change at all.

A sum's column has its argument's type. Widening `sum(int64)` to `decimal(38,0)` in the evaluator would have doubled its memory, and would still not hold a sum of decimals.

## The sum of no values

After the rows 5 and null and a retraction of the 5, PostgreSQL's sum is null, and an additive table holds 0. Only a count of the values tells them apart, and only a count of the rows tells that from an emptied group. The planner adds both, unless the query selects them. They cost every write two columns, so they exist only where the source can retract. A sum becomes null only if it is also 0, so the counts never lose a value when a retraction precedes its backfilled row.

A delete that has only a key looks exactly like the retraction of a row of nulls. The default stops there, and `retractions: trust` is the user's statement.

## Backfill

I first planned to document `--allow-replay` with offsets from the status. But those are up to 5 s old, and nothing would have checked them. The coordinator now records the source's offsets when a sink with a query starts at the end of the log, and the replay guard compares with those.

## Groups that span vnodes

With 4,096 vnodes, a second's table of one vnode has so few rows that a query by merchant category barely combines. `GroupMerger` therefore merges the tables of a transaction while they are read. The tables stay separate, because progress is kept by vnode.

## What the tests found

- PostgreSQL compares `real = 0.1` as double precision, but rounds the constants of `real IN (0.1, 0.2)` to `real`. The planner does the same, and the fuzz test checks both.
- A NaN group made its vnode fall back to single rows. The evaluator normalizes float keys, so the tables now accept that NaN.
- `SELECT *, amount AS cents` counted as a changed query once a column was added, because planning it again puts the new column before `cents`.
- A column named `number` was a syntax error, which I found by using the example plug-in. JSqlParser reserves the keywords of all its dialects. Tokens in the position of a name are now marked as identifiers, and a test tries every keyword.
- A backfill overwrites `_vnode` and `_epoch`, from which a sink with `last` checks key order. It now records its keys, so that its positions cause no stop. But the group's previous position is lost, so one move can go unnoticed. The fix would be a backfill that leaves those columns as they are.
