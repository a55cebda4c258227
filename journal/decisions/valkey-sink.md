# The Valkey sink, and the split of the sink API

No sink reached the online store from which payments are scored. Only the chosen options were built, so the others have reasons and no numbers.

Since 0.6.0 the worker merges the changes; see [the commit](valkey-commit.md).

## The API

`Sink` and `SinkConnection` had 32 methods. Opt-in interfaces, tested with `instanceof`, would have silently disabled the overrides of compiled plug-ins, which the 0.3.0 manual asks for. So the capabilities are supertypes with default methods. A `javap` comparison with that release showed that an earlier rename had removed `FormerSink`, which two documented methods use. It is back as a view of `PredecessorSink`.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where aggregates merge | In Lua, on decimal text with limbs of 14 digits | `HINCRBY` overflows, has no decimals, and fails after earlier writes. A merge in Java with compare-and-set would retry on each hot group that spans vnodes. |
| Versions and key order | In Java, with the SQL sinks' `KeyHistory` and `KeyOrderRule`. The script compares the states that were read. | A second copy of those rules in Lua would save one round trip. |
| Short scripts | One commit is several scripts of whole vnodes, since each vnode has its own progress. | One script for a transaction blocks readers for its whole length. |
| Large transactions | A temporary file on the worker | Staging in the server needs its memory and a cleanup. |
| Failover | A timeline in the progress hash rises when `run_id` or `master_replid` changes, to at least the server's time. | A plain counter repeats a value if a second restart loses the increment. A random system id is lost with an empty replica. |

## Wrong guesses

- "A change belongs to one vnode." For groups without the log's key, the worker merges the changes of several vnodes. A failure between two scripts then lost and doubled rows: 1,040 of 103,000 groups differed. The sink's combining rule now forbids that merge. The model test missed it, because none of its faults is timed to fall inside a commit.
- "Any server can be repaired, because each holds a consistent prefix." Not another shard's server: after `sink update` swapped two URLs, the missing progress counted as lost writes, and 982 of 2,000 keys ended on both servers. The claim now compares the shard index in its writer record.
- "Metadata can belong to the prefix." After a user had deleted the hashes, old internal counts turned a new job's null sum into 0, and old deleted versions made it skip rows. A takeover now drops the counts, and such a version stops the sink until `deleted_keys` is set.
- "The append-only file has every acknowledged write." Under `everysec`, the server postpones the write while an fsync runs. A test that noted the file's length failed under load.

## Speed

One run each, at 200,000 rows/s, on eight cores of a loaded machine. Lag is the distance of the committed row count from the generator's schedule.

| Shards | Keys/s in the first shard | µs a key | Its script time | Lag p50, p99 |
|---|---|---|---|---|
| 1 | 125,000 | 7.0 | 88% | 3.4 s, 3.7 s |
| 2 | 90,000 | 9.3 | 83% | 143 ms, 322 ms |

Both miss a freshness p99 of 150 ms. For each key, that first script calls `HMGET`, `acl_check_cmd` and `HSET`, and builds three tables. At a 50 ms interval it also compares and writes a progress entry for about every second key.

## A cheaper script

Variants ran alternately, six times each, against Valkey 9.1 with an append-only file. Each script had a count and a sum for 128 skewed keys of 64 vnodes.

| Variant | µs a key |
|---|---|
| The first script | 11.7 to 15.7 |
| One script count for each connection instead of comparing its progress entries, and one table for each key | 9.9 to 11.8 |
| The same, with `HINCRBY` for counts and integer sums | 6.5 to 8.9 |

I expected 40% from the second row, and got 15%. The profile is flat: a call from Lua costs 1.5 to 2 µs with its reply, and `acl_check_cmd` only 0.3. That row also writes unchanged fields again, so the append-only file grows faster for `min`, `max` and wide upserts.

The third variant was removed again; see [below](#the-hincrby-path-was-removed).

Without Lua, `WATCH`, `HMGET` and a `MULTI` of `HSET` took 4.4 to 5.7 µs of the server's CPU time, against 5.2 to 6.5 for a bare `HINCRBY` script in the same runs. That would also speed up `last` and upserts. It was not built, because `EXEC` can apply only some of its commands, as after a change of the ACL.

Three alternating pairs of `bench --valkey-shards 4 --rate 200000 --checkpoint-interval 50ms --key-count 1000000` had eight cores of a busy machine, and 10 s after 35 s of warm-up. PostgreSQL committed every 2 s. The servers' time includes the benchmark's polls.

| | Servers, µs a row | Freshness p50, ms | p99 | Checkpoint p99 |
|---|---|---|---|---|
| The first script | 10.0, 8.0, 10.5 | 1,405, 73, 331 | 3,076, 147, 870 | 373, 55, 212 |
| The new script, and `ParsedIndexes` | 7.6, 7.8, 7.4 | 101, 88, 92 | 437, 301, 333 | 177, 110, 123 |

The machine's noise exceeds the difference in freshness. With twelve cores and ten million keys, one run each gave 11.2 and 8.1 µs, and a p99 of 252 and 184 ms; the later build also had faster PostgreSQL statements. The target of 150 ms is not met.

Packing the arguments through a buffer without a lock took a worker's time for that from 490 to 570 ns a key to 200 to 320, in three alternating runs of that method alone.

## The HINCRBY path was removed

Commit `dadf7159` has that path, in `increment.lua`. By itself it took a key from between 9.9 and 11.8 µs to between 6.5 and 8.9 µs.

`HINCRBY` can fail after earlier writes. The script then subtracted what it had added, and took the general path. But `HINCRBY` does not distinguish a new field from a zero. If the general path failed too, a null sum became 0, and a key with only zeros was deleted, for as long as the sink was stopped. I had wrongly accepted that as temporary, although readers get those values. `FailedScriptTest` compares every key before and after a failed script, and all its 12 cases failed.

An exact revert needs the previous fields. Reading them costs one more call for each key, 1.5 to 2 µs of a gain of about 3 µs, and the revert needs a permission check for `HDEL`. That is an estimate; the variant was not built. Every check now precedes the first write again.

The `bench` figures for the new script above include the removed path, and have not been measured without it.
