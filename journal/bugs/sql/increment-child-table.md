# An increment was added twice if a child table had the key

## Found

An independent model tester of the SQL sinks. 1,000 rows of 1 raised the sum by 2,000.

## Cause

The `UPDATE` reaches inheriting tables, and its check only looked for too few written rows.

## Fix

The merge also reports a key that it has updated twice, whatever `verify_writes` says. The row is valid, so the sink stops and names it even with a dead-letter table. `upsert` now does the same, where it made a dead letter.

## Cost

One more aggregation, only for a table with children.

## Test

`PostgresRejectionContract.stopsAtAKeyThatAChildTableRepeats`
