# A detached partition or a renamed progress table hid a table's writers

## Problem

A second cluster could load the same input again into a table without `_vnode`, in three cases: the table was a detached partition, its progress table was renamed,
or its progress table was dropped. `PostgresOwnershipTest` showed the first as an expected failure. No option below was timed.

## Detached partitions

| Option | Result |
|---|---|
| Record the partitions at each claim | Misses a daily partition that is created and detached between two claims. |
| Compare with the writers of every partitioned table with the same columns | A guess. It stops a second table of the same shape, and misses a renamed column. |
| A marker in each partition's comment | Needs the owner's role, and one lock for each partition. |
| Record them in the transaction that writes the rows | Chosen. The sink already reads the partitions before each commit, so an unchanged list costs no statement. |

A restore changes the ids, so a partition is then found by its name. If that name is gone, its writers count for every table with earlier rows, as those of a missing table do.
An empty partition has no former writers, because a new sink would otherwise fence the sink of its former parent.

## Renamed progress tables

A record in a table of another name was ignored as a user's copy. It now counts if the sink belongs to another cluster and the original record is gone.

## Dropped progress tables

Only a marker on the table outlasts the progress. PostgreSQL tables with a comment of the user got none, and now get it as an added line.
SQLite tables always had their marker triggers, but the check did not read them.

## What stays open

A role that does not own its table can leave nothing on it but rows. Once the progress table is dropped, the database equals one whose table the user has filled.

- A stop at every table with rows and no record would stop each job that writes a prefilled table.
- A view that depends on the progress table would break `pg_restore --clean`, and `CASCADE` drops it.
- A second object that names the table needs `CREATE`, which such a role often lacks, and is dropped in the same cleanup.
