# Contention and timeouts in PostgreSQL

## A trigger that updates shared totals

The sink's connections deadlocked each other, and 584 of 6,000 rows arrived in 100 s. The keyed modes already took an advisory lock exclusively after a deadlock, but each lane had to lose one of its own first, and it then stayed exclusive.

| Option | Verdict |
|---|---|
| Serialize every table that has a trigger | Not built. Most triggers touch only their row. |
| Go exclusive whenever the shared lock is not free | Not built. Under a backlog the queue never empties, so one deadlock would last for ever. |
| The victim holds a second advisory lock as a flag, for a period that grows with repeats | Chosen. It needs no round trip and no table. |

With 16 lanes on 3 workers, five totals and 1,000 rows/s, the 6,000 rows now take 12 s, with 10 deadlocks (one run).

## `ALTER TABLE` behind a long transaction

Each retry queued for `lock_timeout`, and other users' queries queued behind it for 4.7 s. `NOWAIT` or a fixed short timeout would starve on a table that always has a query, and would never cancel autovacuum. `ColumnAdder` waits 100 ms, and does not ask again until the transactions that blocked it have ended. Then it doubles the wait.

## `statement_timeout`

The session could set it to zero, but an administrator has set it on purpose. A canceled write is rolled back to its savepoint and repeated with a quarter of the rows, which keeps the transaction.
