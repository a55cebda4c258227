# Two jobs with different sums share a SQL table's row count

**Found by** a model developer's reading, after [the same fault in Valkey](../valkey/shared-row-count.md). The test reproduces it in PostgreSQL and SQLite.

**Cause.** Both jobs add to `_row_count`, or to a `count(*)` of one name. After all rows of one job are retracted, the other's rows make its sum null instead of 0.

**Why existing groups stay.** These histories of a group leave the same row, with a row count of 1 and no values:

| History | Right sum of the first job |
|---|---|
| The first job has a row with a null, and the second has retracted its only row | null |
| The first job has retracted its only row, and the second has a row with a null | 0 |

So existing groups cannot be repaired. A column for each job would serve new tables, but a backfill needs the count of the job that it completes. That was not built.

**Fix in 0.6.0.** A grouped sink without a committed row compares its query with those of the table's other jobs in the catalog. It stops if they have no sum in common, and both write a column that is the row count of a nullable sum. `column_names` then gives it its own. Jobs with a common sum count as one input. A row count for each sum would need no stop, but costs every write a column for each sum, and renames the columns of every existing table.

**Open.** Another cluster's record has no query, and existing pairs keep running.

**Tests.** `SqlGroupingContract.stopsAJobWithOtherSumsUntilItHasItsOwnRowCount` failed before the fix.
