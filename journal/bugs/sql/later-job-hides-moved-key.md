# A later upsert job hides a moved key (open)

A checking sink that is alone in its table keeps each key's position only in `_vnode` and `_epoch`. A later job overwrites them, and records the key so that the first sink ignores those values. The first sink then has no position, and accepts an older row from a second split. `SqlKeyOrderContract.stopsAtAMovedKeyThatALaterJobHasWritten` shows that in PostgreSQL and SQLite. A SQLite table without those columns stopped as it should.

| Option | Result |
|---|---|
| The later job leaves those columns as they are, like a grouped backfill | Built for SQLite, and reverted. It fixed the overwrite but not the delete, which removes the position with its row. It also lost a stop that `passesTheRowsOfALaterJobThatDoesNotCheck` requires. |
| The later job copies each position before it writes | Not built. It needs a locked read before each write, and the first sink would have to read a second position table in each transaction. |
| Always record every key | Not built. It is exact, but runs at [about half the speed](../../../docs/key-order.md#cost), and the design allows a loss of 10%. |
