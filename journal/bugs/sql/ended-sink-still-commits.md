# An ended sink could still commit

**Found by** the model that wrote [the fence of a successor](removed-sink-not-fenced.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A commit reached the table after `job drop --discard-undelivered` had returned | Only a successor's first claim fenced the sink | After the removal, the command line ends the sink's sessions and fences its progress in each shard | `SinkSuccessionIT.commitsNothingAfterItsJobIsDropped`, `SqlSuccessionContract.refusesTheCommitOfAnEndedSinkOnceItIsFenced` |
| After `sink update`, the removal left the former target unfenced (a model's review of the code) | Only the last target was fenced | Each location is fenced, with its latest options. A retired one costs a timeout and a warning. | `SinkSuccessionIT.fencesADiscardedSinkInATargetThatItHasLeft` |
| A frozen reader committed after a successor of another role had started | That role may not update the former progress table, and went on without a fence | It waits while `pg_stat_activity` has a session of the former sink, and names it. A reader without a session needs an accepted claim, which an ended sink never gets. | `PostgresTableContract.waitsForTheSessionsOfARemovedSinkThatItMayNotFence` |

**Not fixable: a target that the command line cannot write.** A `COMMIT` that has left the worker is stopped only by a message
to the server. Pausing the sink first does not help, since a frozen worker neither confirms nor closes, and a wait for the
target would block the one command that removes a sink whose target is gone. The command prints a warning instead.

**Not attempted.** That proof covers a target that no node reaches. If only the command line lacks a route or the credentials, a healthy worker could
write the fence. That needs a new kind of task for workers, which outlives its job.

**Iceberg** had no fence at all. It is now the table property `epochlog.fenced.SINK_ID`, which each commit checks in its base.
A JDBC catalog compares that whole base. A REST catalog compares only the head, so there the command line adds an empty snapshot
in the same commit. It refuses to write where its machine lacks the warehouse, or where a reader of the table could not read its files. The first version
checked only the owner's access, and an independent model tester hid the table from other users with a umask of 077. A
successor sets the property for its former sinks at its claim, and its first snapshot completes that in a REST catalog. A
snapshot that shares its parent's manifest list would need no file, but the parent's expiry would delete that list. The test is
`EndedSinkTest`.

**Cost.** Removing an unfinished SQL sink connects to each shard, and takes a connection timeout for one that is silent.
Removing an unfinished Iceberg sink takes one commit, or 10 s if the catalog is silent.
