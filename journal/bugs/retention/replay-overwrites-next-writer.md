# A replay overwrites the rows of a table's next writer

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. After a failover or a restore, all 1,000 keys of an `upsert` table had the older version of the job that had left the table.

## Cause

Nothing orders a replay into a former table before the rows of the sink that has taken the table over.

## Fix

None yet; see the [known issues](../../../docs/known-issues.md). A stop alone does not restore the order: the later sink has to wait for the replay, or to rewind after it. The expected failure shows only that the coordinator assigns the former table.

## Cost

Not measured. The row path is unchanged.

## Test

`OptionHistoryTest.doesNotReplayIntoATableInWhichALaterSinkHasCommitted`
