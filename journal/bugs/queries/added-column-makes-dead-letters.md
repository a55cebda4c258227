# With a query, rows from before `job add-column` became dead letters

**Found by** an independent model tester of queries and SQL sinks. 1,000 valid rows were dead letters at a `NOT NULL` column, where a sink without a query stops.

**Cause.** For a query, only columns that were added after its planning counted as added.

**Fix.** Each output column counts whose value comes from a column that was added to the log.

**Cost.** Not measured.

**Test.** `SqlQueryContract.makesNoDeadLetterOfANullInAColumnThatWasAddedBeforeTheQuery`
