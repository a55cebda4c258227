# A sink took the key table of another table of its table's name

**Found by** an independent model tester of `deleted_keys`; the other rows by a model's review of the code.

| Trigger | Result | Fix |
|---|---|---|
| A reloaded table replaces the target by a rename, and the next job sets `keep` | The dropped table's deletes hid a valid row, and a deleted key returned | The claim has each former sink's table ids, and also the versioned sinks of other names. The sink whose id matches outranks one whose name does. With only the latter, the sink stops until a key table is chosen. |
| A job adds its sink again, or replaces it, after a rename of the table | Its own deletes were lost | The same ids |
| A job adds its sink again with `forget`, after another job has reloaded the table | Its own outdated deletes hid valid rows | The catalog records the order in which sinks end. After a later job or a replaced table, the sink stops until its old key table is renamed or dropped. |
| The same after `ALTER SCHEMA ... RENAME` (an independent model tester of this fix) | 20 of 20 deleted keys returned | With a matching id, the sink looks in its own tables' schemas too (`PostgresSuccessionContract.keepsTheDeletedVersionsOfATableInARenamedSchema`) |
| After `sink remove`, the table is renamed and restored from a dump (another such tester) | The same | A removed sink whose table is gone counts as a candidate, so the sink asks (`asksForItsKeyTableAfterARenameAndARestore`) |
| After `sink remove`, a job with `keep` takes the key table and ends without rows (that tester) | The same | The job's next sink stops until `deleted_keys` is set (`asksForAChoiceIfAJobWithoutRowsHasTakenItsKeyTable`) |
| The previous job's sink was updated to another table | That table's deletes applied | A stop until a key table is chosen |
| SQLite: single tables are restored from before a replacement | The successor's newer key table hid valid rows | It is dropped in the transaction of the rename, as in PostgreSQL |
| `--allow-replay` with `sink add`, or for a job with a source | No `deleted_keys` was demanded | The flag no longer skips that check |

`increment` now reads an adopted key table through its tag too, so it cannot take another job's epochs for its own. No run showed that.

**Cost.** Two protobuf fields, and up to 32 more former sinks in the assignment of a versioned sink. After a dump and restore of
the whole database between two sinks, the table has another id, so `keep` stops for one `ALTER TABLE ... RENAME`. A sink that
ended under an earlier release, or without SQLite's markers, has no id and is still matched by name.

**Tests.** `SqlSuccessionContract.ignoresTheKeyTableOfATableThatAnotherHasReplaced`, `keepsTheDeletedVersionsOfARenamedTable`,
`asksForItsOwnKeyTableOnlyAfterALaterJob`, `asksForTheKeyTableOfASinkThatHasMovedOnToAnotherTable`,
`usesThePredecessorsKeyTableAfterARestoreOfSingleTables`; `ReplayGuardTest.demandsAChoiceOfDeletedKeysEvenIfAReplayIsAllowed`;
`SinkRemovalTest.listsEndedSinksNewestFirstWithVersionedOnesOfAnotherName`.

Each test named here fails without its fix.
