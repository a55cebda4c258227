# Three commands replayed rows into a moved table

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a dump and restore into another database, `job update`, `sink update` and `sink add --replace` doubled
10,000, 8,188 and 8,340 rows. `job submit` refused the same table.

**Cause.** Only `job submit` and a plain `sink add` looked for a copy by the progress beside the table.

**Fix.** All commands use one `TargetSearch`. A sink with a predecessor is excused only from what the predecessor shared.

**Cost.** These commands now read the target, if a table of that name is known elsewhere.

**Test.** `ReplayGuardIT.refusesAMovedTableInEveryCommand`.
