# Key order in the SQL sinks

Timings are for one PostgreSQL 15 connection, 300,000 rows of three columns over log-uniform keys, commits of 50,000, three runs after a warm-up, on a shared machine at a load average of about 16. The two versions ran one after the other, not alternately.

## An update is never a delete

`RowBuffer` dropped an `UPDATE_BEFORE` only if the next row of its vnode was its `UPDATE_AFTER`. A shuffle interleaves keys, so some updates ran as a delete and an insert, which nulled other columns and cascaded. Pairing by key is easy within a buffer. The question was what to do with an `UPDATE_BEFORE` that is still open at a flush, because that of a key change stays open until the commit.

| Option | Verdict |
|---|---|
| Ignore every `UPDATE_BEFORE` | A key change leaves the old key behind. |
| Hold open rows in memory | Unbounded under a mass change of keys, and a lane has a memory limit. |
| Apply the oldest as deletes when memory is short | The same fault, only rarer. |
| Hold them in a temporary table | Chosen. A 32 KiB filter saves most lookups. |

Holding a delete back has a side effect that I missed at first: the new key's row then violates a second unique column that the old row still has. So a buffer that the table refuses while rows are open is held too, and retried after them.

The worst case, 150,000 key changes in one transaction, fell from 160-174k to 53-59k rows/s. Upserts without retractions went from 140-148k to 171-181k; the staging table now sorts by one row index instead of three position columns.

## Versions

`ON CONFLICT ... WHERE version <= excluded.version` is not enough: after a delete, an older row from a slower lane inserts the key again. So deletes must be remembered. A table of only the deleted keys was the first design. It cannot order a Kafka tombstone, which has no version; refusing those would have stopped ordinary topics. The key table therefore holds the newest change of each key in each vnode, and a tombstone inherits its own vnode's version. The rules are in `KeyHistory` and `KeyChange`, once for both databases. The SQL condition stays, for rows that another writer has loaded.

A tombstone and a row in different vnodes sometimes have no knowable order. Epochs suggest one, but mislead exactly when a new partition is read before an old one's backlog. Those rows are rejected unless the user chooses `by_position`.

Lanes lock key rows in key order with one statement. Transactions of several buffers can still deadlock, and then take turns as increments do.

The cost is 42-46k rows/s against 171-181k. Wrong guess: I blamed a sequential scan in the update by `ctid`. With `enable_seqscan = off` it ran at 37-41k, under a higher load, so that was removed. It is otherwise not tuned.

## Inexact keys

With a `citext` key, `User1` and `user1` hash to different vnodes, so their order within an epoch is lost before the sink sees them.

| Option | Verdict |
|---|---|
| Refuse such tables | Stops every job with a `char(n)` key, or UUIDs as strings, although almost none has two spellings. |
| Accept only a canonical spelling | Stops consistent upper case, and an ICU collation has no canonical form. |
| Compare with the spelling in the table | Misses a delete that overtakes the other spelling's insert. |
| The key table, with the epoch as the version | Chosen. It stops only where two spellings meet in one epoch. |

A `citext` upsert fell from 91-99k to 30-32k rows/s, which `normalized_keys` avoids. Scale, precision and SQLite's affinities merge no keys, because the sinks reject what they would alter, and the log already hashes the two zeros alike.

The tests found three more faults. A delete compared with the column's collation and not the index's, in both databases, and so removed a second key. `=` is case-sensitive for a `citext` outside the search path. Increments grouped without the collation, and failed on every attempt. Equality now comes from the unique index.
