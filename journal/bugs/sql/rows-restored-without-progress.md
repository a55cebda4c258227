# Rows that are restored without their progress go unnoticed

## Found

A model's audit of the guarantees.

## Cause

The progress says that the rows were committed, and nothing says that they are still there.

## Fix

No complete one is possible while users may delete rows. Take two histories of one table. In the first, the owner copies some rows aside, runs `TRUNCATE` or `DELETE`, and loads them again to prune the rest. In the second, the same statements load an older backup. The server receives the same statements and ends in the same state, so any check treats them alike: it either stops every pruning or misses the restore.

A table that is set unlogged, emptied by a crash and set logged between two calls has a new file and no rows, as after `TRUNCATE`. A finished sink whose rows are released has nothing left to repair with.

**Failed attempt.** A build stopped the claim of an `append` sink if its table had rows, but not the last committed `_seq` of a vnode. It stopped the restore of the expected failure. It also stopped five of the eight cases of `PostgresSuccessionContract.continuesAfterPruningAndMaintenance`, among them a plain `DELETE FROM events WHERE id > 2`.

## A partial fix

`TruncatedTableCheck` stops a PostgreSQL sink of mode `append` at its claim if all of this holds:

- The table has a new file, and its catalog row is newer than the sink's progress.
- Its first row is newer than that file. `VACUUM FULL` and `CLUSTER` keep each row's `xmin`.
- Each vnode has consecutive `_seq` values, and some end before the progress.
- Those rows do not end where the progress of another sink in the same progress table does.

| After four commits, on PostgreSQL 15 | Result |
|---|---|
| `TRUNCATE`, and a load of the first two rows | Stops, until the progress is restored or the verdict is reset |
| `TRUNCATE` alone, or with a load of the newest rows, of all, or of rows with gaps | Continues |
| `DELETE` of the newest rows, alone or before `VACUUM FULL`, `CLUSTER` or a change of a column's type | Continues |
| `TRUNCATE`, and another sink's rows | Continues |
| `DELETE` of the newest rows, `SET UNLOGGED`, `SET LOGGED` | **Stops wrongly**: that rewrite looks like a load in the transaction of a `TRUNCATE` |

The first line is also the pruning of the proof above, so that costs the operator one `UPDATE`.

An independent model tester broke the first version. A `GRANT` or a lock on the table ended the stop, so the verdict is now a row of the progress table.
Its advice restored the progress of other sinks too, which doubled their rows. It stopped a table of two jobs after a plain `TRUNCATE`, and every
sink whose progress table was a view or had only column privileges. A `GRANT` or `VACUUM FULL` between the load and the first claim still hides the restore.

It cannot notice a `DELETE` and a load, which leave the file, nor a sink that commits between the two steps, which sees a table that was emptied on purpose.
Keyed modes overwrite `_seq`, so their rows show no shortfall. SQLite has neither file ids nor transaction ids. The scan must end within a claim's 3 s, so it
gives up after 1.5 s with a warning; a stop there would hit every reload of a large table.

## Other options

[../../decisions/missing-sink-progress.md](../../decisions/missing-sink-progress.md) has the checks that were considered: the last committed row, `xmin`, and markers. Each catches a table that is replaced, and none this case.

## Cost

Up to four small queries in each claim of mode `append`, and that scan after a `TRUNCATE` with a load. Neither was timed.

## Test

The expected failure `SqlValidRowContract.noticesRowsThatAreRestoredWithoutTheirProgress`, for both databases. `PostgresSuccessionContract.stopsAtATruncatedTableThatLacksItsNewestRows` and `continuesAfterPruningAndMaintenance`.

A dump and restore that ended the stop has [its own entry](restore-ends-truncation-stop.md).
