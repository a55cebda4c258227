# A late parent row made dead letters if its table lacked `_vnode`

**Found by** a model that read [the earlier fix](late-parent-makes-dead-letters.md); the test reproduced it in both databases.

**Symptom.** While the sink of a parent table was behind, valid rows of the child table became dead letters.

**Cause.** Only the column `_vnode` showed that a sink writes the other table, and a table that its owner has created rarely has it.

**Fix.** In SQLite, the sink's marker on that table counts too. In PostgreSQL, a sink whose table lacks `_vnode` and has a unique index or a foreign key stores a row
for that table in its progress table (`TargetRegistry`). At a violation, the other sink looks for it in its own progress table, and in `epochlog_progress` beside that table.

| Option | Why not |
|---|---|
| Stop at every foreign key | Checking rows against a fixed table is a common use of dead letters |
| A row only for a table that is part of a foreign key at the claim | This was the first version. It missed a child table that was created while the parent's sink was connected. |
| A session lock on the table's id | A paused or disconnected sink, which is the one that is behind, holds none |

**Not fixable.** Before the parent's sink has first connected, the database is the same as with a fixed table, and that job may not have been submitted yet.

**Also open, without an attempt.** The PostgreSQL sink of a child table without a unique index stores no row until it connects after the constraint was added. A row in another `progress_table`, or in one that the role may not read, is not found.

**Cost.** One statement in each claim on a PostgreSQL table without `_vnode`, and up to five small queries for each row that violates a foreign key. Neither was timed.
A row whose parent never arrives now stops the sink in these tables too.

**Tests.** `SqlValidRowContract.waitsForTheSinkOfAParentTableWithoutLogPositions`, which failed before the fix. The expected failure is `waitsForAParentSinkThatHasNeverConnected`.
