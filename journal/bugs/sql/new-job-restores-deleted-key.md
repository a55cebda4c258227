# A new job brought a deleted key back at an older version

**Found by** the model that made [a replacement keep its key table](replace-breaks-keyed-table.md).

**Symptom.** One job deleted a key at version 3. The next job on the same `version_column` table inserted it at version 2.

**Cause.** Only the first job's key table had that version. Its histories also hold epochs and vnodes, which would
misorder the rows of another log.

**Fix.** With `deleted_keys: keep`, the new sink renames the key table of the previous job. An empty column's name tags
the present job, and so do the histories that it writes. Of any other history only a versioned delete counts
(`AdoptedKeyTable`). If no single key table certainly is that job's, the sink stops until one is chosen. The replay guard
demands `keep` or `forget` for a table with rows that another job has written, and `forget` while that job has its sink.

**Failed first attempt.** It took the key table over by itself, unless the target was empty. An independent model tester broke
that in both directions. After a restore, or `TRUNCATE` and a reload, it ignored valid rows because of undone deletes; the
table does not show such a reload. And it silently took none, or an outdated one, after a rename, another search path or
user, an older removed sink, or a job that had failed before its first row.

Another tester broke the option in four ways. `--allow-replay`, which every external job after another needs, skipped the
refusal; a chosen key table of another column order counted as empty; and a job that added its sink again took its own outdated
key table. Those are fixed, and so is [the fourth](key-table-of-replaced-table.md). That tester also found that
the guard's table ids lacked the database, so copies of one template counted as one table. An id without progress now
counts only if the table has left its recorded location (`ReplayGuardIT.acceptsTheSameInputForAnotherDatabaseFromOneTemplate`).

A table that its job's own deletes have emptied has [its own entry](deleted-every-key.md).

| Option | Why not |
|---|---|
| Copy or rewrite the histories at the first claim | One statement over the whole key table, which can exceed `timeout` at every attempt |
| Look new keys up in the earlier jobs' key tables | One more lookup for each earlier job, and no record that the table was emptied in between |
| A log id in every history | Those of the previous release have none, and would be ambiguous |

**Cost.** Nine bytes for each key of a table that was taken over. Its user must own the key table. A second job on such a table needs the option.

**Tests.** `SqlSuccessionContract.keepsTheVersionsOfKeysThatAReplacedSinkHasDeleted`, `usesOnlyTheDeletedVersionsOfEarlierJobs`,
`stopsUntilAnUncertainKeyTableIsChosen`;
`SinkSuccessionIT.keepsTheDeletedVersionsOfADroppedJobAndRefusesASecondRunningOne`.

| With this fix taken out | This test fails |
|---|---|
| A takeover only with `keep` | `ignoresTheVersionsOfAnotherJobUnlessItIsToKeepThem` |
| The stop at an uncertain key table | `stopsUntilAnUncertainKeyTableIsChosen` |
| Skipping a job of another database | `usesOnlyTheDeletedVersionsOfEarlierJobs` |
| Another column order | `keepsTheVersionsInAChosenKeyTableOfAnotherColumnOrder` |
| A returning job | `asksForTheKeyTableIfAnotherJobHasWrittenBesideItsRemovedSink` |
| The guard's demand, with and without `--allow-replay` | The one of `SinkSuccessionIT` |
