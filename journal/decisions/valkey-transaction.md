# Valkey's commit: a watched transaction whose last script can undo it

**Problem.** The [commit with locks](valkey-commit.md) gave four results that release 0.5.0 did not: it overwrote another client's write, missed the deletion of a hash that another client had loaded, finished a dropped job's large commit into a reload, and showed a part of a large commit under a per-key ACL. It also took 0.73 times the server's time of 0.5.0, against a target of 0.55.

**Result.** All four are fixed. **The time is still missed: 0.74.** What `MULTI` and a cheaper key list gain, `WATCH` and the lookups of the fixes cost again.

## What was chosen

- **`WATCH`, `HMGET`, then `MULTI`** with one plain `HSET` for each key. `WATCH` makes any other client's write a conflict. The locks stay, because they queue hot groups and cover the shared hashes of metadata.
- **The last command is a script that checks the fence, and undoes the `HSET`s if it cannot commit.** Nothing in a transaction can cancel its rest, but nobody sees its middle either. The previous values are one packed argument, which the script unpacks only after a failure, and which never reaches the append-only file. So the progress is inside the transaction, there is no stored copy, and a commit still has two round trips.
- **A change of the ACL between the queueing and `EXEC`** skips single commands. The script compares the server's `total_error_replies` with that at the lock, and checks each key only if they differ. If the change forbids the script itself, the worker undoes the writes. If it fails first, the field `open_transaction` stops the sink. One case is left: one `ACL SETUSER` in that millisecond forbids scripts and `epochlog:*`, but not the prefix, and the worker fails before its next command.
- **A script that compares and writes** serves all other cases: level 0.5, large commits, Redis, and the 32 commits after a conflict, since `WATCH` also reports an application's own fields. Redis 8.8 ran queued commands on keys that the ACL had excluded since (`TransactionTest` showed it), and a script could then not undo them. Before Valkey 9.1, `WATCH` compares each key with all earlier ones (`watchForKey`), so those versions get transactions of 256 keys.
- **Every key's list entry is read,** unless the connection remembers it in at most 2 MiB of fingerprints. The server counts replaced entries, which empties that cache. This replaces `sole_writer`.
- **The worker maintains the list's buckets.** A commit appends its new digests as one field, and one connection merges about 1,000 at a time.
- **A large commit** checks each part's permissions as it is staged, and compares before it applies a part. A hash that was deleted since stays deleted. A changed value stops the sink with a list of the values to write back, because the worker that had the rows may be gone. Another sink drops the rest if no field of the last applied part exists any more.

## Figures

Valkey 9.1, a count and a sum, verified totals. "Locks" is `27947ea3`.

**Protocols alone,** with one client, a million existing keys and 550 for each commit, alternately at a load of about 35. The median and range of 11 rounds, in ns a key:

| `MULTI` with `HSET` | And `HMGET` | And `WATCH` | `MULTI` with two `HINCRBY` | A script with two `HINCRBY` |
|---|---|---|---|---|
| 3,360 (2,880 to 4,260) | 4,810 (2,890 to 5,670) | 5,870 (4,780 to 6,910) | 5,290 (4,130 to 6,170) | 6,980 (5,860 to 8,070) |

**The sink alone,** in the shape of [the earlier figures](valkey-commit.md#the-sink-with-each-candidate). The variants of one row ran at the same time, each server on a core of its own. These are single runs at a machine load of 20 to 150, as the server's time over that of 0.5.0.

| Load | 0.5.0, ns a row | Locks | This commit |
|---|---|---|---|
| Each change by itself: the transaction, with the list still in Lua | 8,456 | 0.81 | 0.80 |
| And with the list in the worker, at 256, 512 and 1,100 keys a commit | 9,884 | | 0.72; 0.69; 0.68 |
| Five aggregates, with a decimal and a timestamp | 16,609 | 0.58 | 0.52 |
| Groups that span vnodes | 10,677 | 0.79 | 0.74, but a commit's p99 is 165 ms against 80 |
| Upserts | 6,889; 6,483 | 0.69 | 0.77; 0.71 |
| Redis 8.8 | 8,978 | 0.70 | 0.95 |
| Vnodes of 15,000 keys | 4,882; 7,018 | 1.02 | 1.30; 1.11 |
| The same, with half as large parts and a cheaper check of permissions | 7,478; 5,409 | | 1.27; 1.09 |

Large vnodes are the worst gap, and it is not closed: each key is read by the worker and again by a script. They take 1.2 to 1.4 times as long as in 0.5.0, but their longest command is 16 to 25 ms against 220 to 290. An interval of 50 ms was not timed.

The worker pays for it: 2,400 to 2,800 ns a row in commits, against 1,340. A quarter of that is socket calls, because the server replies after every 16 KiB.

**The whole job,** `bench --input kafka_avro --valkey-shards 4 --rate 200000 --key-count 5000000 --checkpoint-interval 100ms`, alternately on a quiet machine with 32 cores. Both have the same probe of the progress.

| | 0.5.0 | `52545344` |
|---|---|---|
| Valkey, ns a row | 13,283; 14,270; 14,074 | 10,468; 9,775; 10,833 |
| Its freshness p99, ms | 252; 247; 259 | 216; 213; 239 |
| Bytes a card | | 137; 137; 136 |

## What stands in the way

Of one shard's 21 s for its first 1.8 million changed keys, by its `INFO`: `HSET` 3.2, `HMGET` with the probe's 3.0, rewrites of the append-only file 2.5, the lock and the list's merges 1.9, the last script 1.2, `WATCH` 1.1, the rest of `EXEC` 0.5, and 7.7 outside commands, for parsing, the file and sockets. A profile is flat, and its top is cache misses. The file was rewritten 7 times against 3 or 4, since a new key rewrites a bucket of 240 bytes and the base is smaller.

**Freshness,** in a quarter of that job on six busy cores, in ms from the barrier (p50, p90):

| Last fetch starts | Sink task notified | Blocks read | Decoded and combined | Changes encoded | Committed |
|---|---|---|---|---|---|
| -18, -15 | 10, 16 | 16, 24 | 17, 28 | 21, 44 | 69, 106 |

A row waits up to 10 ms for the producer's tick and 100 ms for the next fetch. That leaves about 22 ms after the barrier for a p99 of 150 ms, which the stages before the commit use up. The commit is the shard's one thread: 4,400 keys at 7 µs, and it cannot start before the epoch is durable. So the target needs a shorter interval or more shards.

On a worker with one core, a current sink's rows queued for the combiner's one thread behind the steps of another sink's catch-up. They now have threads of their own. After an outage of 70 s at 30,000 rows/s, Valkey's p99 during PostgreSQL's catch-up was 689 ms against 923, in one run each on a machine at a load of 120. That shows no more than the direction. Sinks with `shard_by: group_key` still use the shared threads.

## What failed, and wrong guesses

- "`MULTI` alone brings 0.58." That run had no `WATCH` and no lookups. With them, the first version gained 1%.
- "The list is a detail." In Lua it was a quarter of the server's time, with a fifth of the keys new.
- Packing a script's assignments with one shared list of fields halves their strings, but the loop that interleaves them costs as much: 2% less for large vnodes, and 15% more for upserts. It was not committed.
- Deltas (`HINCRBY`) save a tenth at two columns, and were not built. They take one command for each column, serve only integer sums, and show a deleted hash only in a reply that follows the wrong value.
- Staging a large commit's *changes*, and applying them as ordinary commits, would need no lock on the prefix and no second read. But only a sink with the same query could finish it, and a replaced or dropped sink has none.

## Planted faults

The protocol is tested against real servers, and is not in the simulator. `TransactionTest` also passed with Valkey 9.0.3.

| Removed | `ValkeyModelIT` | The module's tests |
|---|---|---|
| The check of the script count, which is the fence | Wrong sums in both seeds | Three fail |
| The lock, `WATCH` and the comparison | Wrong sums in both seeds | 24 of 54 cases fail |
| Only the lock | Passes, since `WATCH` protects the hashes | None failed, so `countsTheNullsOfTwoConnectionsThatCommitOneKeyAtOnce` was added, which does |
