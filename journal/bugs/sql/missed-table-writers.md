# The records of a SQL table missed some of its writers

## Problem

Scenarios with two clusters and one PostgreSQL server, with files of 2,000 rows, showed five faults in the [records](../../decisions/table-ownership.md).

| Steps | Result | Cause |
|---|---|---|
| Two clusters start sinks with a `version_column` on an empty table | 500 of 500 deleted keys returned | A sink of another cluster without commits was ignored, so each kept its own key table. |
| `DROP TABLE t`, rename `u` to `t`, restore a dump, load the input of `u` | 2,000 rows doubled | The record of the dropped `t` matched by name, and hid that of `u`. |
| Rename, restore, load other input with `--allow-replay`, load the first input | 2,000 rows doubled | The writers of missing tables counted only while the table had no record. |
| Load one file into a partition and into its parent | Both jobs finished | Only equal table ids were compared. |
| Load a staging table, drop it, load the file into a prefilled table | Refused | Any table with rows and no record counted as a copy of every missing table. |

## Fixes

- A job's first sink with versions fences those of other clusters. Stopping the new sink instead would stop every load of an emptied table
  whose former job has ended in another cluster. A fenced sink that is adopted must choose a key table, even if the table is empty.
- After a restore, the writers of missing tables count until the table is recorded as empty. They are not added to the lineage, because later claims
  would then take their key tables for this table's. They do not count while a present sink has yet to claim the restored table, so that `sink update` can move it there.
- The inputs of a table's partitions and parents are compared.
- A record says whether its table has `_vnode`. A table without such values is no restore of that one.

## Wrong guess

The first version let any present sink exclude the writers of missing tables. The new test then accepted the repeated input as soon as another job was running.

## Open

The first two were [fixed later](writers-without-a-visible-record.md).

- Tables that exchange names before a dump leave no missing table.
- Each shard is claimed on its own. With reversed shard lists, two clusters each won one shard in one of two runs, and 1,012 rows were in both before the sinks stopped.
- A partition and its parent have different locks, so simultaneous first claims of two clusters can miss each other. That was [fixed later](partition-and-parent-race.md).
