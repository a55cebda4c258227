# A new job brought a deleted key back at an older version

**Found by** the model that made [a replacement keep its key table](bug-replace-breaks-keyed-table.md).

**Symptom.** One job deleted a key at version 3. The next job on the same `version_column` table inserted it at version 2.

**Cause.** Only the first job's key table had that version. Its histories also hold epochs and vnodes, which would
misorder the rows of another log.

**Fix.** The new sink renames the key table of the dropped job, unless the target is empty. An empty column's name tags
the present job, and so do the histories that it writes. Of any other history only a versioned delete counts
(`AdoptedKeyTable`). The replay guard refuses the two cases in which there is nothing to take over: the other job
still has its sink, or it had another key, version column or schema.

| Option | Why not |
|---|---|
| Copy or rewrite the histories at the first claim | One statement over the whole key table, which can exceed `timeout` at every attempt |
| Look new keys up in the earlier jobs' key tables | One more lookup for each earlier job, and no record that the table was emptied in between |
| A log id in every history | Those of the previous release have none, and would be ambiguous |

**Cost.** Nine bytes for each key of a table that was taken over. Its user must own the key table. Two running jobs on one
such table need `--allow-replay`.

**Tests.** `SqlSuccessionContract.keepsTheVersionsOfKeysThatAReplacedSinkHasDeleted`, `usesOnlyTheDeletedVersionsOfEarlierJobs`;
`SinkSuccessionIT.keepsTheDeletedVersionsOfADroppedJobAndRefusesASecondRunningOne`.
