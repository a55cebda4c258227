# A rightly empty table stopped a rewind, and the error's advice doubled rows

**Found by** an independent model tester of the operator's tools, before the release, in two ways. A sink had moved to a table that was newer than the dump, and the runbook's `TRUNCATE` of it stopped the sink. Deleting the progress, as the error advised, put 1,000 rows into the former table twice. And `pg_restore --jobs`, which truncates each table before it loads it, stopped a sink whose filter had matched no row.

**Cause.** The [check of an emptied table](rewind-accepts-truncated-table.md) took any progress for rows in the present table. Its advice ignored that a replay follows the former options.

**Fix.** The check exists for a progress table that the restore has missed. It now passes if that table has another id than in the last accepted claim; the coordinator still stops a table that was not replaced with it, until `--trust-target`. The advice includes `--current-options`, so that all rows go to the emptied table.

**Rejected.** Recording the progress at which a sink got each table would fix only the first case.

**Cost.** One query in a claim after a rewind.

**Test.** `PostgresSuccessionContract.rewindsInAnEmptiedTableWhoseProgressTableWasRestored` and `stopsARewindAtAnEmptiedTableWhoseProgressHasRows`
