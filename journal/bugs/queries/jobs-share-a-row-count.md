# Two jobs with different sums share a SQL table's row count (open)

**Found by** a model developer's reading, after [the same fault in Valkey](../valkey/shared-row-count.md). The test reproduces it in PostgreSQL and SQLite.

**Cause.** Both jobs add to `_row_count`, or to a `count(*)` of one name. After all rows of one job are retracted, the other's rows make its sum null instead of 0.

**Why it stays.** These histories of a group leave the same row, with a row count of 1 and no values:

| History | Right sum of the first job |
|---|---|
| The first job has a row with a null, and the second has retracted its only row | null |
| The first job has retracted its only row, and the second has a row with a null | 0 |

So existing groups cannot be repaired. A column for each job would serve new tables, but a backfill needs the count of the job that it completes. That was not built.

**Test.** The expected failure `SqlGroupingContract.countsNoRowOfAJobWithOtherSums`. Its other case shows that a count of another name is exact.
