# SQL sinks

All timings come from a shared 32-core machine at a load average of 25 to 65, with three runs after one warm-up. Runs of the same code differ by up to 30%, so only large differences mean anything. Rows have 8 columns and skewed keys, and one connection owns 4,096 vnodes.

## Finding the rejected row

A failed `COPY` aborts the transaction, and the sink must name the row or dead-letter it. The server's `COPY t, line N` context is localised, is absent for foreign keys, and has no counterpart in a merge or in SQLite. So each bulk write runs under a savepoint, and a failure bisects it. To keep savepoints and round trips rare, a connection buffers 4 MiB first. A small commit then also holds its locks only while it commits, which matters for SQLite's single writer. One long `COPY` per transaction was not built.

## Progress updates

The first version sent one `UPDATE` per vnode in a JDBC batch. That cost about 100 ms per commit, nearly as much as copying 100,000 rows. `PostgresProgressStore` now sends one statement with arrays indexed by vnode. It avoids a join with `unnest`, since the planner estimates one row for the 4,096 and a nested loop would be quadratic.

| Rows per commit | Per vnode, k rows/s (plain `COPY`) | One statement (plain `COPY`) |
|---|---|---|
| 2,000 | 38-61 (115-379) | 82-94 (239-378) |
| 100,000 | 376-415 (681-717) | 510-543 (685-950) |
| 1,000,000 | 591-631 (687-724) | 631-706 (654-774) |

The two versions were not run alternately; plain `COPY` alternated with each. Small commits remain far from plain `COPY`: a commit still locks and rewrites a progress row for each vnode that got rows. That statement also locked rows in scan order, so a claim could deadlock with it. [One row per lane](sql-small-commits.md) has replaced it.

SQLite appends through `addBatch` ran at 161-322k rows/s, against 237-261k for one `executeUpdate` per row. That is within the noise.

## Increments

- `INSERT ... ON CONFLICT DO UPDATE` checks constraints against the proposed row, so `CHECK (count >= 0)` would reject every retraction. Both sinks update first and insert the missing keys.
- Floating-point addition depends on grouping, so a replay with other batch boundaries could give another sum. PostgreSQL sums in `numeric` and refuses a floating-point target. SQLite adds row by row, through a function that fails on overflow where `+` would switch to floating point.
- If a key occurs in several splits, two connections update it, and transactions with several flushes cannot lock in key order. Serialising all of them would slow the common case, in which keys are disjoint. So transactions take a shared advisory lock, and a worker that has lost a deadlock takes it exclusively from then on.
- Wrong guess: when the increment benchmark timed out, I blamed a nested-loop anti-join and replaced it with a full join. It timed out again. `auto_explain` showed linear work of about 25 µs per distinct key, up to half of it in the ordered aggregates, and a benchmark that was too long. The full join stays, because the planner estimates 200 keys where there are 20,000. The result is 54-67k rows/s, and 100-108k for upserts; neither is tuned.

## Upserts

Treating `UPDATE_BEFORE` as a delete resets the table's other columns and fires cascades. Ignoring it leaves the old key behind when an update changes the key. `RowBuffer.collapseUpdates` drops it only when the same key's `UPDATE_AFTER` follows, and holds back a trailing one until the next flush, so that batch boundaries do not matter.

## Failures that needed code

- Binary `COPY` does not check types: after `ALTER ... TYPE float8`, a `bigint`'s bytes would be stored as a float. Each transaction locks the table and compares its columns.
- JDBC's socket timeout covers reads only. `SocketGuard` closes the TCP socket when a write stalls, and for `abort`.
- pgjdbc reads nothing between the start and the end of a `COPY`. A row trigger with `RAISE NOTICE` filled the socket buffers in both directions, and a 40 MiB transaction failed as a broken connection. Connections now set `client_min_messages` to `error`. That does not stop `RAISE INFO`; see below.
- The SQLite driver finalizes a statement after a non-constraint error, so the retry during bisection failed with "statement is not executing". Statements are now prepared again after a failure.
- SQLite keeps writing to a file that was deleted or replaced. The file's identity is checked around each commit.

## RAISE INFO

| Option | Verdict |
|---|---|
| Read the socket from another thread while a write is blocked | Not built. Under TLS the bytes cannot be parsed and dropped, so they need an unbounded buffer. |
| Small `COPY` statements if the catalog shows a row trigger | Not built. It slows every table with a trigger, and misses a `CHECK` or a default whose function raises. |
| Small `COPY` statements once a message has been seen | Chosen (`CopyChannel`) |

32 KiB fit in the socket buffers, and a larger row goes alone. A connection's first `COPY` is small, so a trigger that always raises causes no failure. If messages begin inside a large `COPY`, the monitor or a timeout closes the socket, finds unread input, and the lane's next connection stays small. The driver also kept every message for the life of the connection; they are now cleared.

## Assumptions about SQLite

Checked against the source of sqlite-jdbc 3.54.1.0 or by a test.

| Assumption | Result |
|---|---|
| `setAutoCommit(false)` runs `BEGIN IMMEDIATE`, and `setAutoCommit(true)` commits without beginning again | Holds |
| An error at the last step of `UPDATE ... RETURNING` in auto-commit mode reaches the caller | Holds: `ResultSet.next` throws it |
| A commit that waits in the busy handler continues when the lock is released, without a reconnection | Holds; tested |
| The busy handler covers every lock | **Wrong** for a concurrent change of the journal mode, which now has its own retry loop |
| Constraints reject rows as in PostgreSQL | **Wrong** for foreign keys, which are off by default. Now on. |
| Only text that is entirely a number is converted | **Wrong**: `12`, NUL, `x` was stored as 12. Now rejected. Hexadecimal, `1_000`, `1e` and `Inf` stay text. |
| An unknown type name has numeric affinity | **Wrong** for `ANY` in a `STRICT` table, where `007` was refused needlessly |
| Rejecting `NaN` keeps null out of a sum | **Wrong**: opposite infinities add up to it. Infinite increments are now rejected. |

## Broken or slow?

A call on a black-holed or half-open connection cost 15 s or more after the server was back, and a shorter timeout would kill slow commits. TCP keepalive does not help while bytes are unacknowledged or behind a proxy, and Java has no `TCP_USER_TIMEOUT`. So `ConnectionMonitor` asks the server: after 1.5 s in one socket operation, two probes 500 ms apart must find the backend gone or waiting for its client. One probe connection serves all of a worker's lanes of a shard. At first it did not: a worker creates a sink for each lane, and `pg_stat_activity` showed 16 probes beside 16 blocked lanes. Monitors are now shared within the process, and the same run shows 3. The digest sink inherits all this from its store; SQLite has no connection that can hang. Behind a proxy that discarded everything for 3 s, a write failed 1.4 to 1.5 s after the server's return, as did a claim (one run of three cases; the reconnection is not included). A statement of 5 s was left alone. A very slow network can look the same, so the threshold doubles until rows commit. The reader's own 15 s timeout still ends the first statement that is slower than that.

## Rows of 16 MiB

`bench --shape wide --row-bytes 16MiB --rate 5`, 400 actors, 1 GiB of heap and 512 MiB of direct memory, one run each on a busy machine:

| Workers | Sink | Outage | Peak worker memory |
|---|---|---|---|
| 3 | digest | none | 952 MiB |
| 3 | digest | 20 s | 991 MiB |
| 1 | digest | 20 s | 1.4 GiB |
| 1 | PostgreSQL | 12 s | 1.5 GiB; 1.3 GiB after the change below |
| 1, shape `incompressible`, after the change | digest | 8 s | 1.2 GiB |

The peak is that of the whole process. No run exceeded a limit. Reading the code showed little slack with a SQL sink: each lane kept a 16 MiB row buffer and a 16 MiB `COPY` buffer for good, and the decoder's scratch during a blocked write. They are now freed. Decoded rows still have no budget across lanes: a write holds three copies of its row.
