# Rows that are restored without their progress go unnoticed

## Found

A model's audit of the guarantees.

## Cause

The progress says that the rows were committed, and nothing says that they are still there.

## Fix

None is possible while users may delete rows. Take two histories of one table. In the first, the owner copies some rows aside, runs `TRUNCATE` or `DELETE`, and loads them again to prune the rest. In the second, the same statements load an older backup. The server receives the same statements and ends in the same state, so any check treats them alike: it either stops every pruning or misses the restore.

A table that is set unlogged, emptied by a crash and set logged between two calls has a new file and no rows, as after `TRUNCATE`. A finished sink whose rows are released has nothing left to repair with.

## Other options

[missing-sink-progress.md](missing-sink-progress.md) has the checks that were considered: the last committed row, `xmin`, and markers. Each catches a table that is replaced, and none this case.

## Cost

None.

## Test

The expected failure `SqlValidRowContract.noticesRowsThatAreRestoredWithoutTheirProgress`, for both databases.
