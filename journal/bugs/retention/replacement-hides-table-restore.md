# A replacement hid that only the table was restored

## Found

An independent model tester of the operator's tools. A paused sink's table was restored without its progress, and the sink was replaced. It reported 3,000 rows, and the table had 2,000.

## Cause

The successor's record had no table ids, so its first claim had nothing to compare.

## Fix

From feature level 0.5 an inheriting successor keeps the table's id, and that of the progress table if the option is unchanged. SQLite's ids belong to one sink, so the successor reads its predecessor's markers until its first commit. Refusing to replace a paused sink would have missed a restore between two checks of a running one.

## Cost

If the whole database is restored just before a replacement that changes `progress_table`, the successor stops too, and needs `--trust-target`.

## Test

`SinkRemovalTest.stopsASuccessorAtATableThatWasReplacedWithoutItsProgress`, `RewindAcrossChangesIT`
