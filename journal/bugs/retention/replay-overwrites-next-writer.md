# A replay overwrites the rows of a table's next writer

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. After a failover or a restore, all 1,000 keys of an `upsert` table had the older version of the job that had left the table.

## Cause

Nothing orders a replay into a former table before the rows of the sink that has taken the table over.

## Fix

The later sink waits. Before a connection's first transaction, `ReplayOrderCheck` asks the coordinator which sinks have left a table of that name or id while their rows are retained, and where those rows end. It compares that with their progress in its own database, so the result does not depend on which sink notices the loss first. If that progress is unreadable, the coordinator's evidence of a failover or a rewind decides.

The first version waited at any such progress, so a sink in a copy of the database waited for a replay that went to the original. The second compared URLs, and waited at another one only while that sink was paused or had evidence of a loss. Independent model testers showed both of its errors: a paused sink blocked a copy, or another role's table of the same name; and with two spellings of one URL, a sink that could not log in was overtaken, so 1,000 keys ended stale. Now the later sink logs in with the other one's options, compares the server's start time, the database and the resolved table, and reads the progress with that role. The comparison of URLs remains for an address that does not answer.

Three other designs were rejected. A stop of the replay alone does not restore the order. A wait in the claim deadlocks two sinks that have exchanged tables, because a sink learns of its replay from an accepted claim. A wait for the other sink's next accepted claim would let a paused sink block an intact table. A sink that is itself replaying waits only for versions that ended before its own, so waits have no cycle.

**A sink of another cluster** cannot wait: only the first cluster knows where the rows ended, and the database has lost exactly that fact. So `LaterWriterCheck` runs last in each transaction of a replay into a former table, and stops it if a writer with a later `first_ordinal` has committed. That also covers a sink of the same cluster that did not wait, which records this in `overtaken_sink_ids`. The plain `ordinal` did not serve, because a replay and a restore each write the record again.

The first version ranked a sink whose record the backup lacks below all others. An independent model tester let the later sink leave the table too, and its replay was then overwritten. Such a record now follows those of the backup. If both are lost, nothing orders them, and the second replay stops. The test of that showed that a SQLite table loses a sink's id when the sink leaves it, so records are now matched by name too.

That version let a replay pass a sink whose record the backup had kept. A model's review suspected two losses, and a test reproduced two; an independent model tester showed the first on real processes. A sink has had the table before and after another, the backup has only its first period, and it replays first. The other sink then overwrote its rows, whether the backup lacked that sink's record or had one without a commit. The store looks the same if the first sink had the table only once, so both cases now stop: a kept record counts from its sink's replay.

**Open: a sink that has returned to the table.** Another model tester let the overwriting sink return before the restore, and its replay overwrote 100 keys. A replay that names the sink's present table is not checked. I made the assignment say whether the sink has had another table in between, and checked such a replay too. The tester's script still gave 100 wrong keys, so the change was not kept. By reading, the first claim after the rewind has the present options, and gives the lost record the highest rank. The expected failure `SqlValidRowContract.stopsTheReplayOfAnEarlierPeriodInThePresentTable` shows that this rank alone lets the replay pass. A fix needs both the check and a rank for each period, which was not built.

## Cost

One linearizable request to the coordinator before the first transaction of each SQL connection, from feature level 0.5, and one login if the other sink's progress is behind or unreadable. Each commit of a replay into a former table reads the writer records. Not timed.

The records do not show whether two clusters share a key. So a keyed replay also stops beside a later sink of another cluster with other keys, until `sink adopt --allow-replay`. So does the second of two clusters that both replay into one table, even in the right order.

## Test

`SqlValidRowContract.waitsForTheReplayOfASinkThatHasLeftTheTable`, `OptionHistoryTest.namesAFormerTableToItsLaterSinkUntilTheRowsAreReleased`, `replayDoesNotWaitForASinkThatHasLeftTheTableLater` and `RewindAcrossChangesIT.laterSinkOfATableWaitsForTheReplayOfTheSinkThatHasLeftIt`. `FormerTableTest`, `SqlValidRowContract.stopsAReplayAfterThatOfASinkThatHasReturnedToTheTable`, `SqlValidRowContract.ordersTheReplaysOfTwoClustersThatHaveBothLeftTheTable`, `SqlValidRowContract.stopsAReplayAfterTheRowsOfAnotherClustersSink` and `stopsAReplayThatALaterSinkHasTakenForThatOfAnotherDatabase`.
