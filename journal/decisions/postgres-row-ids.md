# Updating PostgreSQL rows by ctid

## Problem

At a checkpoint interval of 100 ms, PostgreSQL took 11,500 ns for a row of the main job, and the target was half. The statement was within 5% of a plain `UPDATE`. A profile of the server showed about 28% in the index search and 28% in page pruning, nearly all of it cache misses. An index lookup prunes its heap page if that has less free space than the fillfactor reserves, so in a loaded table every update causes one pruning.

**With default settings the target was missed: the cost fell to 0.70.** With `commit_interval: 900ms` it is about 0.6.

## Decision

A connection remembers the `ctid` that its update returned for each key. The next statement joins on `coalesce(given ctid, index lookup)`, and compares the key too. A fetch by `ctid` neither searches nor prunes. So that pages do not fill, a random share of the keys uses the index anyway: ten prunings for as many updates as a page has room. Tables whose pages lack that room do not use it.

| Question | Answer |
|---|---|
| Memory | One array for the process, of 8 bytes a key and at most a sixteenth of the heap, behind a soft reference. An entry is a hint, so it needs no lock and no lease. |
| A stale `ctid` | The write is rolled back and repeated through the index. Updating only the missed rows would lock out of key order, and deadlock with another job. |
| Another writer | Two stale entries in one statement suspend the lookups for a minute. |
| A cold cache, as in a catch-up | Below 30% of hits, the statement is the former one, and only returns the `ctid`s. Below 1%, only every eighth does that, because the keys of a catch-up do not repeat. |

## Measurements

`bench --features --rate 200000 --key-count 5000000 --checkpoint-interval 100ms --retention 0s --warm-up 60s --duration 20s`, with PostgreSQL 15, on six reserved cores of a machine at a load average of 30 to 150. The input is the generator, and there is no Valkey sink. Every row was verified.

| Alternating | Server, ns a row | Freshness p99, ms |
|---|---|---|
| Release 0.5.0 | 14,481; 11,245; 11,677 | 627; 236; 210 |
| Row ids, and fewer round trips | 7,675; 9,466; 8,186 | 180; 210; 183 |

Each change by itself:

| Change | Without | With | Conditions |
|---|---|---|---|
| Row ids | 13,257 ns a key | 9,684 | One connection each, at the same time on shared cores: 1M Zipf keys in random heap order, commits of 1,250 rows. The client paid 380 ns more. |
| Row ids, from a cold cache | 9,134 | 8,597 | The same, with commits of 20,000 rows |
| Row ids, with `commit_interval: 900ms` | 8,117 ns a row | 6,948 | `bench` as above, one run each; p99 1,119 and 1,108 ms |
| `commit_interval: 900ms`, with row ids | 8,577 ns a row | 6,948 | The same; p99 232 and 1,108 ms |
| The savepoint and the planner's settings travel with the statement | 1,045 µs a commit | 870 | Two connections each, commits of 20 rows |
| The lock of the progress row sets no positions | 45 kB of WAL a commit | About half | 4,096 vnodes in one connection |

## Options that lost

| Option | Result |
|---|---|
| Two statements, first by `ctid` and then by key | 9,735 against 9,684 ns a key, and no key order |
| Verifying the `ctid` in a subquery, with the index as its fallback | It needs no rollback, but fetches each row twice: 12,663 against 10,978 ns a key for two statements, and 15,226 without row ids, in single runs |
| Five prunings in place of ten | 8,276 against 8,860 ns a key. But 15% of the rows were dead, near the 20% that starts an autovacuum, and 395 of 5M updates left their page, against 2. |
| Raising the fillfactor after the load | Not built. It saves the same pruning, but later inserts would use up the pages' reserve, and the sink would alter a user's table. |
| A default `commit_interval` of up to 1 s, fixed or under load | Not built. The manual promises a commit at every epoch, and the p99 would be five times as long for a fifth of the server's time. |

## Wrong guesses

- An earlier bare update by `ctid` took 55% of the time, and I expected that. It never pruned. A pruning of several dead rows costs more than one of a single row, so pruning is still about a fifth of the profile.
- I expected the fixed cost of a transaction to matter most at 100 ms. At this load it is about a tenth.

## What remains

The buffer table's lookup, the page and the row are three or four cache misses, about a fifth of the profile. A fetch by `ctid` also makes one `lseek`, about 3%. Huge pages for the server were not tested. After a minute, the cache still misses the rare keys of this input.

A later profile at 8,400 to 9,400 ns a row was flat: pruning about 18%, the buffer table 10%, the index 10%, the kernel 9%, and fetching the row 6%. Transactions' fixed costs are a tenth, so fewer statements or smaller progress rows cannot give the missing 28%. `commit_interval: 900ms` does not reach 6,000 ns either, and the manual of 0.5.0 promises a commit at every epoch, so the default stays. Pruning each page after exactly 18 updates, instead of at random, might save 9% by extrapolation. Several workers that share pages would then leave enough dead rows to start an autovacuum, so it was not built.

In a catch-up, where keys do not repeat, a key cost the server 9.2 µs at the median shard of the full-size run, and 8.7 µs on one machine. `CatchUpFaultIT` kills workers, sessions and the server, and rewrites the table, during updates by `ctid`.
