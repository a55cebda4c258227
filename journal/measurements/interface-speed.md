# Speed of the file source and the SQL sinks

The machine had 32 cores and a load average of 25 to 75, and the same code varied by up to a factor of two between minutes. So the two versions of each comparison ran at the same time, and figures of different comparisons cannot be compared. Job times come from `benchmarks/time-interfaces`, the others from `benchmarks/run-connectors`.

## Where the time went

Whole jobs before any change, two runs each, with about 0.9 s of `job submit` included:

| Job | Seconds |
|---|---|
| 2M rows, one CSV file, PostgreSQL `append` | 3.1, 4.3 |
| 2M rows, one JSON Lines file, PostgreSQL `append` | 4.7, 4.8 |
| 1M rows, SQLite `append` | 4.5, 4.7 |
| 1M rows, 90% on one key, PostgreSQL `increment` | 6.7, 7.0 |
| The same into SQLite | 6.7, 7.7 |

The expectation was that parsing limits a job. For each row, the keyed modes and SQLite cost several times as much.

## PostgreSQL keyed modes

For a buffer of 25,000 rows with 90% on one key, `COPY` took 32 ms, the sums alone 8-12 ms, and the whole aggregation 86-104 ms: each column's latest value sorted the key's rows again.

| Change | Effect | Kept |
|---|---|---|
| The client marks a row that the next one supersedes, and the sorts skip it | Hot key, 1M rows: 9.5-10.2 s to 5.2-5.8 s. Skewed keys: 8.1-9.1 s to 7.9-8.4 s. This comparison includes the next row's change and the progress change. | Yes |
| `DELETE` in place of `TRUNCATE` for a small staging table, and no work for retractions if there are none | 0.15 ms against 1.5 ms a commit in the server's log. `upsert` in commits of 2,000 rows went from 76% to 83% of the bare client, together with the progress change below. | Yes |
| One sort in a subquery, and aggregates without `ORDER BY` (ff927d8) | Commits of 100,000 rows: 79% to 81% of the bare client. Wrong guess for the hot key: 127-145 ms against 86-104 ms. | No |
| That sort together with the marks | 4-12% faster on skewed keys, equal on the hot key. PostgreSQL's manual says only that a sorted subquery "will usually work", and another order would store a stale value. | No |

Dropping superseded rows in the client would also save their `COPY`. It was not built: the server would no longer see an invalid value in such a row, so whether the row is rejected, and counted, would depend on batch boundaries.

With 21,000 keys in a buffer, `auto_explain` shows the rest: 70 ms to sort by key, 225 ms in the ordered aggregates, 255 ms to update and 110 ms to insert.

## PostgreSQL progress

The statement locked the rows in vnode order and then updated them. Now it only updates them, and the table has a fill factor of 40, so that an update skips the index. The ordered lock only prevented a deadlock with a claim, which has already terminated the older connections. The two changes were not measured apart.

A further version (ff927d8) failed the statement on a mismatch, and so could send `COMMIT` in the same round trip. The server then completed the transaction of a frozen worker. That is safe, but `RescaleIT` relies on that moment to make a frozen worker hold its locks, and failed. The version gained nothing measurable on loopback, so it was removed and the test is unchanged.

Median ms per commit with 256 vnodes, and plain `COPY` in parentheses:

| Version | 2,000 rows | 500 rows |
|---|---|---|
| Before | 8.7 (4.0) | 5.3 (2.1) |
| With `COMMIT` in the same round trip | 7.6 (4.1) | 4.6 (2.1) |
| Before, in a later pair | 12.8 (5.1) | 6.3 (2.7) |
| Kept | 12.0 (5.8) | 5.6 (2.2) |

The expectation was a larger gain. By the server's log, the statement now takes 0.6 ms and the check of the columns 0.2 ms. The sink also has eight round trips where plain `COPY` has three, and encodes its rows within the measured time. One progress row with arrays for 64 vnodes took 0.09 ms against 0.50 ms in `pgbench`. That would change the stored format to save 0.4 ms of 7.6, so it was not built.

## SQLite

| Change | Effect |
|---|---|
| 512 values in one `INSERT`, and a timestamp formatter that caches the date; not measured apart | Commits of 100,000 rows: 515-736 ms to 490-570 ms for two. In whole jobs the gain was within the noise. |
| Integer sums in SQL, with the Java function only on overflow or for other types, and that formatter | Hot key, 500,000 rows: 6.0-6.6 s to 5.2-5.8 s |
| Pages of 16 KiB and a cache of 16 MiB; not measured apart | `append`, 2M rows: 8.9-11.4 s to 8.6-10.8 s. `increment`, 500,000 rows: 10.1-12.7 s to 8.7-10.7 s. |

Most of what remains in `append` is inside SQLite's insert and commit, on one thread.

## Parsing

| Change | Bytes allocated per row, CSV and JSON Lines | CPU time |
|---|---|---|
| Before | 210-280, 147-190 | |
| Booleans, decimals, UUIDs and dates without objects; one `ByteBuffer` for all lines | 39, and 3 or 35 | Within the noise |
| Short floating-point numbers by one exact division | 7, 3 | Both changes, medians of four CSV runs: 500-680 ns against 640-960 ns. One other pair went the other way, 780 against 630. JSON Lines, one pair: 1,030 against 1,170. |
| Splitting ASCII lines without quotes directly, and not in FastCSV | No change | 660-780 ns against 690-880 ns a row; too little for a second CSV parser, so not kept |

The 32 bytes that came and went between runs were a memory session that the library's floating-point parser creates for each value. The profile is flat: no method has more than 6%. A large gain for one file therefore needs several threads to parse it. That was not built.

## Fixed costs

A job of 100 rows takes about as long as the start-up of its two commands; see [../decisions/command-start-up.md](../decisions/command-start-up.md). A barrier at the end of the input would not shorten it, because the next regular one falls within the start-up of `job wait`. It would save a longer job half a checkpoint interval on average, and was not built.
