# A failover hid a dropped progress table, and a restore doubled dead letters

## Found

A model's audit of the guarantees, which listed both as undetected.

## Cause

A failover let every vnode start again without progress, because a standby may be older than the first claim. Dead letters were inserted without a look at the table.

## Fix

A claim reports whether the target may have rows although the sink has no progress there at all. A failover then keeps the vnodes claimed, and the sink stops at the missing progress.

At a connection's first rejected row, the sink reads the positions of the letters beyond its progress, and skips those. A role without `SELECT` on the dead-letter table cannot, and still inserts them again. That read cannot be split, so it runs without `statement_timeout`; an independent model tester hung the first version with 3 million letters and a timeout of 100 ms.

## Cost

A standby from before the sink's first claim needs `sink rewind --trust-target` if the table had rows or triggers before the job. One scan of the dead-letter table for each connection that rejects a row. The claim has the new field `rows_without_progress`.

## Test

`ClaimReviewTest.doesNotLetAFailoverExplainRowsWithoutProgress`, `PostgresFailoverTest.reportsRowsWhoseProgressWasDropped`, `SqlSinkContract.skipsDeadLettersThatOutlivedARestore`. The expected failure is `PostgresSessionTest.skipsStoredDeadLettersThatItMayNotRead`.
