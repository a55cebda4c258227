# `sink add --replace` brought deleted keys back, or stored keys twice

**Found by** two independent model testers, of the SQL sinks and of the operator's tools.

**Symptoms.** With `version_column`, 1,000 deleted keys returned when older versions arrived after a replacement.
Going from one shard to two left 1,003 rows for 500.

**Cause.** Only the key table has the versions of deleted keys, and its name has the sink's id. A new shard count
sends keys to another database than the one that has their rows.

**Fix.** At its first claim the successor renames its predecessor's key table, if it writes the same table.
 A rename, unlike further use of the old name, survives an operator who drops the old sink's tables.
`sink add` refuses a keyed sink that shares a table with an earlier one of the job and maps vnodes to other tables,
unless `--rows-moved` states that the rows were moved.

A sink that follows a removed one of the same job does so too, unless the table is empty: that is how a user starts anew.

A sink of another job has [its own entry](new-job-restores-deleted-key.md).

An independent model tester of the operator's tools found that the rename broke `pg_restore --clean` of an earlier dump,
because the index kept the old name. The index is now renamed too, and a restored predecessor's key table replaces the
successor's, which is ahead of the restored rows (`PostgresTableContract.replacesItsKeyTableWithThePredecessorsAfterARestore`).

**Cost.** The successor's database user must own the key table.

**Tests.** `SqlSuccessionContract.keepsTheVersionsOfKeysThatAReplacedSinkHasDeleted` and
`SinkSuccessionIT.refusesToSpreadAKeyedTableOverOtherShards`.
