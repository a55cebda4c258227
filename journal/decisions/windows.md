# Windows: one appended row for each group

**Problem.** Four sliding windows may cost the target three times the CPU time of the same query without any, must be read in one call, and must leave the target at a constant size. A row's update costs the server about as much whatever it holds, so the number of rows that an event touches decides.

## Candidates in a bare client

PostgreSQL 15 on six cores of a busy machine; the CPU time of all its processes in ns a key, in three alternating rounds. 100,000 existing keys with Zipf 0.8, 1,000 for each commit, a count and a sum. A bucket is about 21 bytes of text. 68 are the larger windows of a busy card, and 220 stand for as many buckets of six aggregates.

| Layout | 8 buckets | 68 | 220 |
|---|---|---|---|
| No windows | 7,970 to 8,910 | 7,950 to 9,440 | 8,480 to 9,100 |
| A row for each resolution and bucket, with updates only | 29,600 to 33,400 | | |
| One row, which the worker reads, merges and writes | 11,900 to 13,500 | 21,700 to 22,200 | |
| One row; append, and compact at every 8th | 10,200 to 11,300 | 14,800; 18,400 | 58,600 to 67,800 |
| The same at every 16th | 8,900 to 10,400 | 12,000 to 15,600 | |
| The same, with the compacted part in TOAST | | 15,900 to 17,000 | 20,100 to 26,700 |

One round with 68 buckets was void, because a server process ended in it. Two layouts were rejected by argument. Rows that move from resolution to resolution cost a rare card four inserts and four deletes for each event, and look cheap only in a short run. Final values for every future start would make reads a lookup, but each write would compute about 80 of them.

## What was chosen

- **The combiner sees one more key column,** the bucket at the finest resolution. The connection turns a group's buckets into text, so the stores see `(key, _buckets, _sweep_time)` and one merge function, concatenation. Ownership, null keys, dead letters, shards and Valkey's key list needed no change.
- **An event is in one bucket,** that of the smallest window which still needs it. Resolutions divide each other, and a larger window adds the finer buckets to its own. So a bucket needs no resolution, and the number of windows adds no write.
- **A compaction** merges `_buckets` into `_history`, which PostgreSQL leaves in TOAST once the row exceeds 2 KB. A SQL commit reads nothing, so one appended bucket in 16 sets `_sweep_time` below every horizon, and the index that finds expired rows finds those too.
- **The horizon commits by itself,** after the progress that allows it and before anything is dropped or deleted because of it. In the transaction of the rows, its one row would serialize all connections. Every standby or backup is a prefix of the writes, so the guarantee is the same. Only an empty target takes its first horizon from the coordinator's clock instead of a committed barrier; otherwise a new sink would keep a month of history at 15 s until it had caught up.
- **The barrier's time** comes with the responses to a sink task's reports, for the head epoch. A task waits until it has committed that epoch, so nothing new is replicated, and a lag beyond the checkpoint history does no harm.
- **A job with retractions keeps rows of the far future.** A dropped row's retraction could arrive once its time is near, and make a count negative.

## The sinks

`benchmarks/run-connectors windows STORE`: one connection with combined changes, 1,250 rows for each commit, and a server for each sink. The figures are the target's CPU time with 5m, 1h, 24h and 30d, as a multiple of that without windows: the range of three rounds, with a load of 30 to 70 on the machine. Two aggregates are a count and a sum; six add `avg`, `stddev_samp`, `max` and an ordered `last`.

| Workload | Aggregates | PostgreSQL | Valkey, sampling compactions | Valkey as it is |
|---|---|---|---|---|
| A new table of 500,000 Zipf cards | 2 | 1.28 to 1.41 | 1.36 to 1.62 | |
| | 6 | 1.06 to 1.11 | 1.00 to 1.25 | |
| 50,000 Zipf cards with all buckets in use | 2 | 2.08 to 2.12 | 2.88 to 3.02 | 1.58 to 2.22 |
| | 6 | 1.41 to 1.87 | 1.10 to 1.79 | |
| 10,000 cards with two rows a day, from day 40 to 70 | 2 | 2.13 to 2.33 | 2.09 to 2.63 | 2.12 to 2.47 |
| | 6 | 1.41 to 1.46 | 1.29 to 1.37 | |

The last column is from cores that other programs shared. In the third workload, the size grew by about 1% at most in 20 days.

With all buckets in use, a card takes 2.0 KB in Valkey and 4.4 KB in PostgreSQL with two aggregates, and 7 and 10 KB with six. The worker's connection takes 2,100 to 5,300 ns a change against 1,000 to 2,700, and up to 11,500 with six aggregates. Reading such a card costs Valkey 250 µs, or 980 with six aggregates, against 70 for a card with a few buckets. PostgreSQL took 80 µs for a rare card, and 980 for a busy merchant.

On real processes, 3,000 rows/s of changing cards went to nine sinks for 200 s, and a worker was killed. From 100 s on, a window of 1m held 32,800 to 33,200 rows in 12.0 to 12.5 MB of PostgreSQL and 4.8 MB of SQLite. With an expiring sink beside it, Valkey had 79,000 to 85,000 keys in 11.0 to 11.7 MB. Every group's count of the hour was exact in PostgreSQL and Valkey.

Not timed: SQLite, the whole job with windows, a catch-up, and tables beyond the server's memory. A backlog combines only within a bucket of the finest resolution, so its catch-up writes more than that of the plain query.

## Wrong guesses

- "Valkey can sample compactions like SQL." With all buckets in use that cost 2.8 to 3.3 times the plain query, because the mean field had 15 buckets, and each commit sends it four times: read, write, undo and append-only file. The worker has the text, so it now merges a row into its bucket, and compacts at 16.
- "A row is due when its oldest bucket expires." By count, a card with one payment a day would then be rewritten for each. It may now wait for a quarter of the largest window.
- "A row lock serializes the creation of the read function." The waiter's catalog cache had not seen the winner's function, so its `DROP` missed it and its `CREATE` failed.
- The first model gave its combined changes an epoch, which real ones lack. That hid an exception at each dropped change under `expire`; the worker recovered by sending rows, so only a run under load showed it.
