# A dry run prepares the sink's tables and rolls back

**Problem.** `job submit --dry-run` connected to no sink, so it accepted a table with a missing column or an unsuitable type.

**Options.** A second list of read-only checks would drift from those of the claim. Instead, the SQL sinks run the claim's own preparation under a random sink id, in a transaction that is rolled back. That also finds missing privileges. The claim now uses `EXPLAIN` where it ran statements on no rows, so no table trigger fires. SQLite's trial connection leaves the journal mode alone. The Iceberg sink runs its own column matching, with the creation of a JDBC catalog's tables turned off.

Three failures of `append` appeared only at the first row: no `INSERT` privilege, row-level security, and a view without a trigger. They moved into the claim. One check belongs to the dry run alone, a `NOT NULL` column that nothing fills, because the sink leaves that to the database.

**Why the submission itself does not refuse.** The log exists so that a job runs while its sink cannot, and submitting before a table is migrated is ordinary use.

**What `EXPLAIN` missed.** A comparison of the dry run with the running sink on 38 table definitions found eight that it accepted and that then stopped the sink. The causes were a `serial` column without a privilege on its sequence, a deferrable key, privileges only on columns, a dead-letter table without `INSERT`, and a `BLOB` column of a STRICT SQLite table. The databases check these only when they write a row. The dry run now checks them itself. The claim does not, because a running sink that never inserts such a row must not stop.
