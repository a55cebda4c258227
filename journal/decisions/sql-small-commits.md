# Small commits in the SQL sinks

## Problem

A commit of 500 rows reached 39-46% of plain `COPY`. It rewrote a progress row for each vnode and took eight round trips, where `COPY` in a transaction takes four. The statement also locked progress rows in scan order, so it could deadlock with a claim.

The timings below are medians of five alternating runs on six cores of a shared machine, at load averages of 3 to 20. Only the ratios within one run are comparable.

## One progress row per lane

| Layout | Verdict |
|---|---|
| A row per vnode, with an ordered `SELECT FOR UPDATE` before the update | Not restored. It had been removed for speed. |
| Rows of a fixed number of vnodes | Not built. Lanes are not aligned with them, so neighbours would wait for each other's fsync. |
| A row per claim, with the vnodes' positions as varints | Chosen |

A commit compares each vnode's sequence in memory, and sets the row if its range, generation and commit count are unchanged. A claim of the same range is one auto-committed `UPDATE`. Any other claim splits and merges rows under a per-sink advisory lock, which also covers vnodes without a row. The cost is that SQL can read only a range's last epoch and the sum of its sequences.

Every transaction that writes rows locks its progress row first. The order is therefore advisory lock, progress rows by vnode, target table, and no cycle includes a progress row. Locking it last would be as safe, but needs a round trip of its own. Mixing the two would not: a claim could wait for a writer that waits for a key of another writer that waits for the claim.

## Append

| Change, in order | 500 rows | 2,000 rows |
|---|---|---|
| Before | 46% | 53% |
| One progress row | 51% | 78% |
| Progress, table lock, column check and savepoint in one round trip with `BEGIN`; no `RELEASE` before `COMMIT` | 49%, 60%, 65% | 86% |
| The table's name as a literal in the column check, and one timer per socket instead of one per write | 81% | |

The first row had 20,000 rows in a run, and the others 100,000. The runs with 65% and 81% had the server log every statement. Wrong guess: I took the column check for prepared, but the server's log showed it planned in every transaction, for 137 µs. With a literal it takes 17 µs. What remains on the server is 90 µs for the progress row and 60 µs for the other statements.

Later runs of that code gave 68%, 72% and 78% at 500 rows. In the client, a commit took 0.33-0.40 ms for the first round trip, 1.0 ms for the `COPY`, 0.5-0.7 ms for `COMMIT` and 0.06 ms for everything before them. The excess over plain `COPY` is about 0.5 ms, with equal round trips: the progress row, the column check, and encoding, which the bare client does beforehand.

Sending chunks that double from 4 KiB, so that the server works while the client encodes, gave 71% and 72%. It was a patch of five lines, and was not committed.

## Increments

With 200 commits of 500 rows, the update-then-insert statement took 8.5 ms against 3.4 ms for one `INSERT ... ON CONFLICT`, and the sink reached 44%. The single statement had been rejected, because it checks constraints against the delta. But if it succeeds, its result is the same, provided that no trigger, rule, policy or default sees the attempted insert. Each transaction now checks that in its first round trip, for 50 µs. After a row error the sink repeats the buffer with the general statement, and keeps to that if it succeeds. That gave 97%.

Tables with triggers, foreign keys or partitions keep the general statement and its speed.

## SQLite

| Change, in order | 500 rows | 2,000 rows |
|---|---|---|
| Before | | 54% |
| One progress row | 75%, 83% | 91%, 94% |
| Statements stay prepared, and the table is described only when `schema_version` changes | 95% | 107% |

## A second pass

On six cores of a machine at a load average of 17 to 65, appends began at 73%, 76% and 66% for 100,000, 2,000 and 500 rows. A trace of the server's system calls showed four round trips, as for plain `COPY`; I had wrongly suspected a hidden `Sync` before the column check. Whole runs are too noisy for small changes, so variants took turns commit by commit, in temporary patches. These are medians of the first round trip.

| Variant | Effect | Verdict |
|---|---|---|
| No savepoint and no `SET CONSTRAINTS`, repeating the transaction after a row error | 388 to 372 µs | Not built |
| The column check in the update's `RETURNING` | 431 µs | Slower |
| Only the update, without lock or check | 305 µs | Unsafe; a bound |
| A `SELECT` of the same parameters, without a table | 209 µs, against 278 for the update | The floor of a round trip |
| `force_generic_plan` | 284 against 278 µs | No gain |
| The `PreparedStatement` is kept | 373 to 352 µs | Kept |
| `BEGIN` in the same statement, which saves a reply | 616 to 559 µs, and 451 to 408 | Kept |

Two more changes lie outside that round trip. Log positions are copied in bulk: 88 to 38 µs for 2,000 rows, in separate runs. And the test driver's boxed maps, which a real reader does not have, were timed as the sink's: 86 µs a commit, now 5. That one corrects the benchmark and makes no user faster.

Fewer round trips need the progress in the `COPY`'s message, and the driver's `copyIn` is for one statement. `COMMIT AND CHAIN` would save one, but `DEFAULT now()` would become the time of the previous commit. Neither was built.

Before the `BEGIN` change, three runs gave 82%, 56% and 77% for appends of 500 rows, and one gave 76% for increments of 100,000. I found no cause for the 56%. The connector's page has the runs after it. That change is worth 2%, so most of the difference is noise: small appends are at about 80%, and not safely above it.

For large increments I tried to avoid the sort that `array_agg(... ORDER BY)` starts for each key. With 100,000 staged rows, three runs each:

| Query | ms |
|---|---|
| The bare client's, with one sort column | 312, 215, 229 |
| The sink's | 261, 266, 267 |
| An unordered aggregate over a sorted subquery, whose order PostgreSQL does not guarantee | 252, 243, 275 |
| `array_position` of the highest log position | 406, 539, 587 |
| The same with `row_number()` | 339, 329, 387 |

The query is unchanged.
