# Keys returned after a job had deleted every key

**Found by** an independent model tester of the SQL sinks.

**Symptom.** A job deleted the last key of a `version_column` table. The next job, without `deleted_keys`, inserted it at an older version.
So did the same job after `sink remove` and `sink add`, where one emptied shard sufficed.

**Cause.** An empty table counted as one that was emptied for a reload.

**Fix.** The key table tells them apart: after a `TRUNCATE` it has a key whose newest change is a row. If it has only deletes, the job's own
next sink keeps them, and another job's stops until `deleted_keys` is set. So does one that may not read that key table.

**Cost.** At the first claim on an empty table, a scan of the former key table up to its first key that is not deleted.

**Tests.** `SqlSuccessionContract.keepsTheVersionsOfAJobThatHasDeletedEveryKey`, `keepsTheVersionsOfARemovedSinkOnlyIfItsDeletesHaveEmptiedTheTable`.
