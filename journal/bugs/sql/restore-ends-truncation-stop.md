# A dump and restore ended the stop after a data-only restore

**Found by** an independent model tester of the SQL sinks.

**Symptom.** The [check after a `TRUNCATE`](rows-restored-without-progress.md) had stopped a sink. After a dump and restore of its database, it went on with 2,000 of 3,000 rows.

**Cause.** The verdict counted only while its `xmin` was newer than that of the progress, and a restore makes them equal. A commit of a connection that was still open ended it too.
So did `sink add --replace`, because the verdict belonged to the old sink's id.

**Fix.** The verdict holds the sink's sequence sum. It ends when a claim finds a lower sum, which is restored or deleted progress, or when the operator resets it with the `UPDATE` in the error.
That claim resets it too, since the sum reaches the stored value again. A replacement that inherits progress checks its predecessors' verdicts.

**Limit.** By reading, a sink that inherits no progress, as after `sink remove` or a change of mode, does not see the verdict. A replacement does not examine the table
for a predecessor that has not connected since the load.

**Cost.** Two lookups by primary key in each claim of mode `append`. Progress from a backup that is not older than the stop needs the `UPDATE` too.

**Tests.** `PostgresSuccessionContract.staysStoppedAtATruncatedTableAfterADumpAndRestore`, `staysStoppedAtATruncatedTableAfterAReplacement` and `staysStoppedAtATruncatedTableAfterACommitOfAnOpenConnection`
failed before the fix. `continuesOnceRestoredOrDeletedProgressHasCaughtUp` covers the reset.
