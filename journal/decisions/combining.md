# Combining by key

## Problem

100M feature rows over 10M keys took `d15c373` 229 s into one PostgreSQL server. The sink merged only within a buffer of 4 MiB, so the table got 55M writes, for 1,415 s of the server's CPU against 50 s of the workers'. At 16 to 20 µs for a write, the floor for 9.56M distinct keys is 150 to 190 s of CPU.

All figures here are from a 32-core machine that other work kept at a load average of 20 to 125, so CPU times mean more than wall times. The server had `shared_buffers = 2GB` and 16 connections, the table held every key, and there were 3 workers. A plug-in source made Zipf 0.8 keys within each of 4,096 equally loaded vnodes, while the sink was paused. A checksum of every key's sums and timestamp was compared after each run. Each figure is one run.

## Design

| Option | Verdict |
|---|---|
| Wrap the sink connection, and combine within a transaction | Not built. The transaction would span the backlog, and nothing survives a reconnection. |
| One table for the lane, and a second one while the sink is dark | Not built. A commit has to take all of it, since progress cannot describe part of a vnode's keys. |
| One table for each vnode, filled by a stream that needs no connection | Chosen |

Progress is kept by vnode, so a transaction can take any few tables. Short transactions, a dark sink and a slow sink then need no code of their own: the sink takes tables in turn whenever it is idle, and each has grown for one round.

A table that a transaction has taken is sealed. The next claim finds the sink at its start or its end, which settles an unknown outcome. Whatever lies between the sink's progress and the first table is a gap, and goes through the transactional committer as rows. One mechanism thus covers a failover, a refused change, and an epoch that does not fit in memory. A failover replaces the lanes, so a closed lane's tables stay for 30 s for its successor.

Columns store offsets from a base in 0, 4 or 8 bytes. A sum that overflows 64 bits, and every float sum, gets a `BigDecimal`, because the sinks add the floats' shortest decimal forms exactly.

## Results

| Case | Seconds | Server CPU, s | Table writes |
|---|---|---|---|
| `d15c373` | 229 | 1,415 | 55.2M |
| Combining, with `INSERT ... ON CONFLICT` | 35.9 | 193 | 9.56M |
| With `UPDATE` first | 32.9 | 182 | 9.56M |
| The final statement; autovacuum off from here on | 25.0, 32.6 | 176, 161 | 9.56M |
| Bare client, `ON CONFLICT`, 37,000 keys in a transaction | 27.4, 32.8 | 189, 178 | |
| Bare client, only `UPDATE`, 9,000 keys in a transaction | 16.0 | 135 | |
| All workers killed as the sink returns, with their start | 40.4 | 172 | 9.78M |
| `upsert` | 32.3 | 199 | 9.56M |
| One key has half of the rows | 32.8 | 189 | 9.93M |
| 10M keys that never repeat; `d15c373` | 27.4; 29.7 | 175; 187 | 10.0M |
| SQLite, 10M rows over 1M keys; `d15c373` | 18.1; 75.8 | | |
| SQLite, 4M ascending keys; `d15c373` | 35.1; 40.4 | | |

We match the usual bare client, and take 1.6 to 2 times as long as the best of the seven that I tried. That one cannot insert a key, and is sensitive to its batch: with autovacuum on it took 190, 141, 158 and 199 s of CPU at 2,300, 9,000, 37,000 and 600,000 keys. Transactions of 250 ms instead of 1 s gained us nothing (185 s), and I did not find the rest of the difference.

## What failed

- **The SQL `GROUP BY` could not go.** A key can be in several vnodes, a table can merge keys, and gaps arrive as rows. It remains as the fallback. The marking of superseded rows in the sink is gone.
- **The join's plan.** On a shard of 125,000 rows the planner hashed the whole table for each statement, 58 of 176 ms, even when it expected a tenth of the changes. It now expects 0.5% of them.
- **Inexact keys.** The comparison with row-by-row delivery failed for `citext`: two spellings' changes do not show which has a column's later value. Such a table gets every row. The same test found an older fault: a held `UPDATE_BEFORE` was applied after a later row of another spelling, and deleted it.
- **Order between keys.** One lane used to deliver epoch by epoch, which a unique value that moves between keys depends on. Such tables get every row too. I found this by reading.
- **Ascending keys in SQLite** were at first slower than `d15c373`: 48.8 s. I made two changes at once, so their shares are unknown: longer transactions for keys that do not repeat, and no call into Java for a new key's sums.
- **Four faults that 600 simulator seeds missed**, and that about 3,000 found when every sink combined in little memory: two endless loops around passes, a gap that ended too early after a second failover, and a crash of a coordinated lane that started paused. None gave a wrong table. I took the first endless seed for a slow machine.
- **A gap across an order barrier.** After a rewind, the gap of some vnodes waited at the barrier for the lane's other vnodes, which are not read during a gap. Found by reading; such a gap is now dropped and combined again.
