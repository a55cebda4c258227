# Keys returned after a job had deleted every key

**Found by** an independent model tester of the SQL sinks.

**Symptom.** A job deleted the last key of a `version_column` table. The next job, without `deleted_keys`, inserted it at an older version.
So did the same job after `sink remove` and `sink add`, where one emptied shard sufficed.

**Cause.** An empty table counted as one that was emptied for a reload.

**Fix.** The key table tells them apart: after a `TRUNCATE` it has a key whose newest change is a row. If it has only deletes, the job's own
next sink keeps them, and another job's stops until `deleted_keys` is set. So does one that may not read that key table.

Another tester found three gaps in that fix, and each brought all 20 keys back.

| Trigger | Fix |
|---|---|
| After a change of shards, a key table had outdated rows of the other shards' keys | Only the vnodes of the former sink's progress in that shard count |
| A job with `keep` renamed the key table, and was dropped before its first row | The catalog records such a sink, and the replay guard skips it. `keep` also stops on an empty table if a recorded sink's key table is gone. |
| A dump and restore gave the empty table another id | The sink asks, as for a table with rows |

By that tester's reading, an empty table also skipped the comparison of shard layouts, although each deleted version is in one shard. A
versioned sink now needs `deleted_keys: forget` for that (`ReplayGuardTest.comparesTheLayoutOfAnEmptyTableUnlessItsDeletedKeysAreForgotten`).

A claim names at most 16 sinks of its table's name and 16 of others, from each of its own job, other jobs and dropped jobs. If the last job of an
empty table may be beyond that, the guard demands `deleted_keys`, and `keep` stops until a key table is chosen
(`ReplayGuardTest.demandsAChoiceForAnEmptyTableOnlyIfTheClaimMayOmitItsLastSink`). With that many ended sinks, `keep` also stops at an empty table that no job has written.

**Cost.** At the first claim on an empty table, a scan of the former key table up to its first key that is not deleted.

**Tests.** `SqlSuccessionContract.keepsTheVersionsOfAJobThatHasDeletedEveryKey`, `keepsTheVersionsOfARemovedSinkOnlyIfItsDeletesHaveEmptiedTheTable`;
`PostgresSuccessionContract`; `SinkRemovalTest.namesAVersionedSinkThatEndedBeforeTheFirstRow`.
