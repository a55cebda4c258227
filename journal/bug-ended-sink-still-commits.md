# An ended sink could still commit

**Found by** the model that wrote [the fence of a successor](bug-removed-sink-not-fenced.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A commit reached the table after `job drop --discard-undelivered` had returned | Only a successor's first claim fenced the sink | After the removal, the command line ends the sink's sessions and fences its progress in each shard | `SinkSuccessionIT.commitsNothingAfterItsJobIsDropped`, `SqlSuccessionContract.refusesTheCommitOfAnEndedSinkOnceItIsFenced` |
| After `sink update`, the removal left the former target unfenced (a model's review of the code) | Only the last target was fenced | Each location is fenced, with its latest options. A retired one costs a timeout and a warning. | `SinkSuccessionIT.fencesADiscardedSinkInATargetThatItHasLeft` |
| A frozen reader committed after a successor of another role had started | That role may not update the former progress table, and went on without a fence | It waits while `pg_stat_activity` has a session of the former sink, and names it. A reader without a session needs an accepted claim, which an ended sink never gets. | `PostgresTableContract.waitsForTheSessionsOfARemovedSinkThatItMayNotFence` |

**Not fixable: a target that the command line cannot write.** A `COMMIT` that has left the worker is stopped only by a message
to the server. Pausing the sink first does not help, since a frozen worker neither confirms nor closes, and a wait for the
target would block the one command that removes a sink whose target is gone. The command prints a warning instead.

**Not built: Iceberg.** A table property would not fence a commit in a REST catalog, which compares only the head. An empty
snapshot with other progress would, but the command line would have to write files in the warehouse, and to know the sink whose
progress a replacement continues. The expected failure is `EndedSinkTest.commitsNothingAfterItIsFenced`.

**Cost.** Removing an unfinished SQL sink connects to each shard, and takes a connection timeout for one that is silent.
