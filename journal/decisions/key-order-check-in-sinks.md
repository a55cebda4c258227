# Checking key order in the sink's transaction

## Problem

The log orders a key's rows only within a split. With a custom Kafka partitioner, files with `partitioned_by_key`, or an embedded writer's own mapping, nothing checked every key, and an upsert could end stale without an error. The check had to be exact, and a table that the sink created could get at most 10% slower.

## Telling splits apart

A row has a vnode but no split id, and from 4 to 8 partitions a key changes its split and keeps its vnode. These options were judged without measurements.

| Option | Verdict |
|---|---|
| A split id in each row | It changes the block format and needs another column in every table. |
| New vnode ranges at each growth | Every key of every split moves, so each added file would need a barrier, which also excuses real moves. |
| The Nth split of a range rotates its vnodes by N | Chosen. Old splits keep their vnodes, and the stored `_vnode` identifies the split. It needs at most as many splits as vnodes. |

## Where positions are stored

The upsert's conflict clause compares `_vnode` and `_epoch`, so a live key needs no further lookup. Deleted keys go to a position table. One scan for the highest `_epoch` separates the rows of earlier writers, unless the table is recorded to have started empty.

A delete of an absent key and a concurrent insert must lock one object. Recording every inserted key costs as much as a full key table. A table lock serializes all transactions with deletes, and advisory locks for single keys exhaust shared memory. So the delete inserts its key first, and the unique index is the lock. Where something could see or refuse that row, the sink records every key instead. Without the insert, `PostgresKeyOrderTest.stopsAtAnAbsentKeyThatAnOpenTransactionHasWritten` fails.

## Measurements

`benchmarks/run-connectors key-order`, one connection on four cores of a busy machine, alternating, medians of at least five runs. The figures are the speed as a share of that without the check. The first version used a `uuid` digest and a lateral join. The second uses two `bigint` halves and one sorted array lookup, and was timed with fewer of the small commits.

| Workload | PostgreSQL, first | PostgreSQL, second | SQLite, first | SQLite, second |
|---|---|---|---|---|
| 20,000 rows a commit | 97% | 104% | 97% | 105% |
| 500 rows a commit | 93% | 93% | 97% | 97% |
| 20,000 rows, 5% deletes | 65% | 81% | 72% | 74% |
| 500 rows, 5% deletes | 75% | 73% | 82% | 79% |
| 20,000 rows, no position columns | 41% | 49% | 62% | 58% |

The target is missed with deletes. My guess was about 15%. Once the position table has an entry, every written key is looked up there, and each delete writes an entry. Looking up only the keys that a statement has inserted should help workloads that mostly update, and was not built.

## Going on

`sink accept-order` stores an epoch. If either of two rows is at most that epoch, the later one wins and the key is listed. Accepting only pairs with both rows at or before it would stop once for each rarely written key, for weeks. A plain barrier there would leave those keys off the list, although a lagging split may still hold their older rows.

## Plug-in sinks

Refusing every keyed plug-in would break working jobs, and a warning checks nothing. A plug-in without `KeyOrderCheckingSink` therefore gives its source `FIXED_SPLIT_PER_KEY`, as a sharded sink does. That covers Kafka and files. It does not cover an external writer's own mapping, or a plug-in source that ignores the requirement. New jobs of those kinds [are refused](unchecked-plug-ins.md).

## Dropped barriers

A new barrier drops the released ones, but the retained rows still follow the last of those, so the job keeps it. I first kept it only for jobs with a keyed sink. Four of 1,500 seeds of the simulator's scenario `key-order` (467, 721, 765 and 1430) then added such a sink after the barrier was gone. Every job keeps it now.
