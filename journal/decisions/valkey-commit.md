# Valkey's commit: merge in the worker, write in a script

[A watched transaction](valkey-transaction.md) has since replaced this commit's script, `sole_writer` and the list's Lua, and has ended the first three things that it gave up.

**Problem.** At 200,000 rows/s and a 100 ms interval, Valkey took 12,800 ns a row, as much as PostgreSQL, and 220 bytes a card. The targets were 0.55 times that time, and 150 bytes. The memory is met. **The time is not:** it is about 0.73.

All figures are the server's CPU time, with Valkey 9.1 and an append-only file, a count and a sum, and Zipf 0.8. The machine's load was 10 to 130 unless it is called quiet. Every run verified its totals.

## Protocols alone

One client without pauses, a million existing keys, 256 for each commit, alternately; the median of 15 rounds in ns a key.

| Protocol | Valkey | Redis 8.8 | All or nothing |
|---|---|---|---|
| The script of 0.5.0 | 10,600 | 11,200 | Yes |
| A lean script that reads, adds and writes, with no key list | 7,200 | 7,400 | Yes |
| `WATCH` each key, `HMGET`, a script that writes | 7,100 | 9,200 | Yes |
| `WATCH` each key, `HMGET`, `MULTI` | 5,600 | 7,700 | No |
| `HMGET`, a script that writes (512 keys, another run) | 5,500 | | With a lock |
| `HMGET`, `MULTI` | 4,800 | 5,800 | No |
| `MULTI` alone, which is the floor | 3,800 | 4,300 | No |

`EXEC` checks the ACL again for each command, and goes on after a refusal (`execCommand` in `multi.c`). Nothing in a transaction can cancel its rest. Redis compares each watched key with all earlier ones. Reading a list entry for every key added 1,000 to 1,900 ns.

## The sink with each candidate

One shard of that job: four connections, 5,000 rows every 100 ms over 1.25 million cards, after 3 million rows. A tenth of the keys are new. The variants ran at the same time, each with a core for its server.

Each column is one run, in ns a row: the server's time, and the worker's in parentheses. Cores differ by about 5%, so the servers exchanged theirs during the second run.

| Candidate | Commit | First run | Second run | Of 0.5.0 |
|---|---|---|---|---|
| 0.5.0 | `e85b3ebb` | 10,373 (1,518) | 9,835 (1,350) | 1 |
| A lean script | `d31d1d35`, removed by `f9801ce4` | 8,644 (1,517) | | 0.83 |
| **Reads, then a script that checks the permission for each key** | `f9801ce4` | 7,561 (1,935) | 7,435 (1,570) | 0.73; 0.76 |
| The same with one check for the prefix | `2183da5a`, since removed | 7,586 (1,774) | 7,119 (1,597) | 0.73; 0.72 |
| Reads, a script that stores the progress and a copy of the writes, then `MULTI` | `218a0e72`, removed by `891151e5` | | 5,672 (2,225) | 0.58 |

The second run's third row has the later changes to the worker. Five earlier runs of `f9801ce4` and its drafts gave 0.74 to 0.86. The single check gains 0 to 4%, not the 7% of the one run that its commit cites. For a pattern that excludes single keys of the prefix, it left a commit's progress and earlier keys visible until the permission was granted. A script must write all or nothing, so the check for each key is back; that commit's changes to the worker stay. A large commit checks each part only in the script that applies it, so such a pattern can still interrupt it between two parts.

**`MULTI` is the only candidate near the target, and is worth another attempt.** The stored copy makes it exact after a partial `EXEC`, and it passed the fault and concurrency tests. It was removed before it was measured, on an estimated gain of 550 ns, but gains 1,450 in the server and 820 with the worker. As built, it shows the progress before the rows, and its three further round trips made an epoch's commit slower: a median of 59 ms against 50, with two cores for all clients. Its progress must move into the transaction, so a claim must finish a stored copy before it reads the progress. It also makes an unfinished commit an ordinary state.

The lean script handles only short integer sums, so each further aggregate would need Lua twice. With windows and averages next, that decided as much as its figure.

## What was chosen

A connection locks its keys, reads them in a pipeline, merges in Java, and sends plain commands to a script. That script checks the fence, the lock and the permissions, and writes with the progress.

- **Locks instead of `WATCH`.** A request holds the checksums of its keys, and the worker compares it with the earlier ones. That costs one short script, which travels ahead of the reads. It also covers a key's fields in the shared hashes of counts and versions, ignores an application's other fields, and queues hot groups instead of retrying them. A waiter revokes an expired lock, and the script refuses to run without its own, so time decides no result.
- **Release 0.5.0 takes no locks.** At level 0.5, or beside a recorded sink that may be of that release, the script compares every value that was read. That costs 1.07 times the script of 0.5.0. Workers of both releases then wrote 920,000 rows into shared hot groups with nullable sums, and exchanged their vnodes; all 19,969 hashes were right. But beside a busy worker of 0.5.0, a large commit of shared groups was repeated for up to 3.6 s.
- **A large vnode** stages its writes under a lock on the whole prefix. One script stores the progress, and any connection applies the parts, one in each script. They are plain commands, so a sink with another query can finish them. A sink that displaces the owner, because its hashes were deleted, drops them.
- **The key list has digests** of 10 bytes, in buckets of about 16 in one hash, since the documented ACL allows only hashes. Memory fell from 220 to 137 bytes a card, of which the hash itself takes 120. A sink that has written every key of its prefix consults the list only for keys without fields, within the commit script. Otherwise it reads every key's entry, which costs 0.98 times the old script. A prefix of 0.5.0 keeps its list, so that programs which delete from it keep working; it costs 0.83.

## What it gives up

- Another client's change of the sink's own fields between the reads and the script is overwritten. A deletion in that moment is undone, because all fields are written.
- A hash that another client loads into a prefix which began empty is not listed until `sole_writer` is cleared.
- A reload after deleting only a dropped job's *fields* also gets the remaining parts of that job's interrupted large commit, which doubles those sums. Dropping the parts at every replay permit would lose confirmed rows of a job whose fields were kept. `ClearedWriters` tells the two apart, but runs only on a prefix with internal counts, and any other sink on the prefix may apply the parts between the deletion and the reload. So this is a known issue, like the two points above.
- A large commit's progress is visible before its last rows, which flatters `bench` by one vnode's time.

## Wrong guesses

- "The floor of a bare client will hold." With pauses between commits, the write misses the processor's caches again: `HSET` takes 1,650 ns, against 850 right after the old script's read.
- "A small script is free." Each costs about 120 µs. Scripts of 128 keys cost 17% more than those of 512, and a separate lookup of new keys was replaced by a check in the commit script. Scripts of 2,048 keys saved another 4%, but block readers for 6 ms.
- "New keys are too few to matter." Each costs about 10 µs in the list, because Lua copies and hashes its bucket twice.
- "Any connection may revoke an expired lock." On an overloaded machine, connections without a common key made each other repeat their commits.
- An upsert first read its stored values, so deleting large rows could have exhausted the heap.

## The whole job

`bench --input kafka_avro --valkey-shards 4 --rate 200000 --key-count 5000000 --checkpoint-interval 100ms` on a quiet machine with 32 cores, alternately. `f9801ce4` also has changes to fetching and to the coordinator's calls.

| | 0.5.0 | `f9801ce4` |
|---|---|---|
| Valkey, ns a row | 14,506; 12,432; 13,289 | 9,458; 9,688; 9,888 |
| Its freshness p99, ms | 239; 216; 223 | 221; 230; 231 |

One shard from the generator, at 50,000 rows/s on six cores: 12,549 ns, 221 bytes and a p99 of 343 ms for 0.5.0 (one run), and 9,070 and 9,421 ns, 142 bytes, and 176 and 180 ms.

Not timed: large vnodes, groups that span vnodes, upserts, wider groups, and Redis with the whole sink.

**What stands in the way.** A shard applies an epoch in about 40 ms, after rows have waited up to 100 ms for their barrier. A p99 of 150 ms leaves about 20 ms for Kafka, the checkpoint and the read, so it needs more shards or a shorter interval. The figures of `bench` include its own reads of all progress entries every 5 ms, and rewrites of the append-only file; they are about 2,000 ns above those of the sink alone in both releases.
