# The runbook's restore emptied a job's tables for good

**Found by** an independent model tester of the operator's tools. The dump preceded the job. After `pg_restore --clean`, `TRUNCATE` and `sink rewind --trust-target`, all four sinks were finished, and their tables empty.

**Cause.** The progress table was newer than the dump too, so it stayed at the head. `TruncatedTableCheck` takes an empty table for pruning, and covered only `append`.

**Fix.** The assignment says whether a rewind is pending, and the connection learns that before its first claim. The check then stores its verdict for an empty table whose file, or a partition's, is newer than the progress. The error gives the statement that deletes the progress. The runbook now drops progress tables that the dump lacks. A table that was emptied with `DELETE` is not noticed.

**Rejected or failed.** Delivering the rows again without a stop would double those of a table that is pruned on purpose. The existing flag `rewound` stays set for good, so it would stop every later pruning.

**Cost.** One more query in each claim of a keyed sink. Not measured.

**Test.** `PostgresSuccessionContract.stopsARewindAtAnEmptiedTableWhoseProgressHasRows`
