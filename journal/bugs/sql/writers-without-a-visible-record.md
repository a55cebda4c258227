# Four ways to miss a writer of a table

## Problem

The [records of a table](../../decisions/table-ownership.md) left four expected failures, each with doubled rows. No option below was timed.

## Tables that exchanged names before a dump

A restore gives every table a new OID, so a record followed its table's name.

| Option | Result |
|---|---|
| A `regclass` column in the progress table | Tried on PostgreSQL 15. It passes `pg_upgrade`. But the `COPY` of the whole progress table fails if one named table is not restored with it, and a dropped table is dumped as a bare OID, which another table can get. |
| A marker in a column comment or a constraint | Not built. `CREATE TABLE ... LIKE ... INCLUDING ALL` copies both, and that is how a table for a swap is made. |
| Compare with the writers of all restored tables | Needs no marker, but stops a new job whose input another table has too. |
| A random marker in the table's comment | Chosen. It passed `pg_upgrade` too. The previous option covers a table without one: the role does not own it, or the user has a comment there. |

A sink that continues in a table without a marker replaces its record, which would make the guess permanent. So that record keeps `matched_by_name`.

## Different shard orders

| Option | Result |
|---|---|
| Record in a canonical order | Not built. Two clusters can name one server differently. |
| Record in every shard first | Not built. A claim would have to create tables and choose key tables in shards whose progress it does not know. |
| Record in the own shard, and then read the others | Chosen. Of two sinks, at least one sees the other. It stops if that one has rows, and otherwise fences it. Both can stop, and `sink adopt` continues one. |

The cost: a new sink waits until it has reached each shard once. Skipping a shard that is down would let two sinks miss each other. Added input waits only
if another cluster is recorded in the sink's shard. The record says that the check is pending, so a crash cannot skip it.

## Unreadable progress tables

A stop at every unreadable progress table had failed earlier, because it stopped roles that only share a schema. The comment of a progress table now lists the tables
of its sinks, and a sink stops only if its own is among them. The input itself is not published, because every role could then read the source options.

Only an owner can write a comment, and only from level 0.4 on. For other roles the sink asks whether they may insert into both tables.
Unrecorded progress now counts in every schema.

## Below feature level 0.4

The claim compares input and writes nothing. That alone left a race: a sink of level 0.4 could start on the still empty table. So the first commit takes the
lock of the records, and verifies that no writer was added. Only other clusters are compared, because this level does not store `--allow-replay`.

## Wrong guesses

- `to_regclass` needs `USAGE` on the schema, so the id of an unreadable progress table comes from `pg_class`.
- A SQLite session's shard reader was assumed to know all files. It knew one, and 14 tests failed.
- The stricter test of concurrent clusters first expected each loser to stop at once. In 11 of 60 runs one was fenced at its commit, and stopped only at its next claim.

## What stays open

A writer that has left nothing readable that names its table cannot be told from the writer of another table:

- Its progress table is unreadable, it has published nothing, and the privileges do not show it, as after a `REVOKE`.
- It is below level 0.4, and so is the other sink, which starts on the same empty table or runs on a worker of 0.3.0. The input of such a writer is also unknown to a running sink that gains input.

A stop at all such progress would also stop upgraded jobs, and every role of a database whose administrator creates the progress tables.

The expected failure is `PostgresOwnershipTest.stopsAtAnUnpublishedWriterWhosePrivilegeWasRevoked`. Its other case is a role whose sink wrote another table, and then lost its privilege there. The new sink sees the same in both: an unreadable progress table without a comment, and a role without privileges. A build that stopped at every such progress table beside a table with rows passed that test, and stopped the other case, `ignoresAnUnpublishedWriterOfAnotherTable`.

A dropped progress table leaves nothing either, if the table has no `_vnode` and its writer did not own it. The database is then equal to one whose owner has loaded the same rows from a file, where a new job must start. A marker in a further table of the sink's role, which was not built, would be dropped in the same cleanup. The expected failure is `PostgresOwnershipTest.stopsAtATableOfAnotherOwnerWhoseProgressTableWasDropped`. A build that stopped at any rows without a record passed that test. It also stopped seven cases of the same class whose new job must start, such as `acceptsTheInputOfADroppedPartitionInAnotherTable`, where the owner has inserted one row.
