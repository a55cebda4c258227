# A replay overwrites the rows of a table's next writer

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. After a failover or a restore, all 1,000 keys of an `upsert` table had the older version of the job that had left the table.

## Cause

Nothing orders a replay into a former table before the rows of the sink that has taken the table over.

## Fix

The later sink waits. Before a connection's first transaction, `ReplayOrderCheck` asks the coordinator which sinks have left a table of that name or id while their rows are retained, and where those rows end. It compares that with their progress in its own database, so the result does not depend on which sink notices the loss first. If that progress is unreadable, the coordinator's evidence of a failover or a rewind decides.

The first version waited at any such progress, so a sink in a copy of the database waited for a replay that went to the original; an independent model tester showed it. At another address, the sink now waits only while the other one is paused or has evidence of a loss.

Three other designs were rejected. A stop of the replay does not restore the order. A wait in the claim deadlocks two sinks that have exchanged tables, because a sink learns of its replay from an accepted claim. A wait for the other sink's next accepted claim would let a paused sink block an intact table. A sink that is itself replaying waits only for versions that ended before its own, so waits have no cycle.

**Open:** a sink of another cluster. Only the first cluster knows where the rows ended; the database has lost exactly that fact.

## Cost

One linearizable request to the coordinator before the first transaction of each SQL connection, from feature level 0.5. Not timed.

## Test

`SqlValidRowContract.waitsForTheReplayOfASinkThatHasLeftTheTable`, `OptionHistoryTest.namesAFormerTableToItsLaterSinkUntilTheRowsAreReleased`, `replayDoesNotWaitForASinkThatHasLeftTheTableLater` and `RewindAcrossChangesIT.laterSinkOfATableWaitsForTheReplayOfTheSinkThatHasLeftIt`. The expected failure `SqlValidRowContract.waitsForTheReplayOfAnotherClustersSink`.
