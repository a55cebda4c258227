# Sharding by group

## Problem

In 0.5.0, `GROUP BY merchant_id` over a log of cards committed at most 340,000 rows/s, and its lag never settled. Each vnode had its own table of groups, so a merchant cost up to one write for each vnode. All sink tasks shared one table lock, and shards were refused.

## Progress

| Option | Verdict |
|---|---|
| A new kind of progress in each connector | Not built. Fencing, failover detection, inherited progress and expiry would exist twice. |
| A bucket stores the sequence of the vnode with its number | Wrong. An epoch can change a bucket and have no row in that vnode, so the compare-and-set would pass twice. |
| A bucket stores its epoch as its sequence | Not built. Empty epochs would need commits, and a restored cluster reuses epochs. |
| A bucket stores the log's row count through its epoch | Chosen. The connectors take buckets for vnodes, and their commits did not change. The count also shows a store that is ahead of a log with lost checkpoints, so the store needs no history id. |

That count identifies a position only if all vnodes are at one epoch. So truncations, rewinds and releases move all vnodes together. The price is that every commit moves all of its owner's buckets, also those without a change.

A position has three numbers for each of 4,096 vnodes. If 80 sink tasks reported theirs, the leader would parse 3 MB a second. So four do, and the one that is furthest behind; the others report an epoch's number.

## Who computes what

| Option | Verdict |
|---|---|
| Every owner reads the whole log and keeps its buckets | Not built, although it needs no transport. With 120 writers, each of 80 owners would need about 400 reads and 2M decoded rows a second, and by calculation ten minutes for a backlog of twenty. |
| Rounds that the leader assigns, as for coordinated sinks | Not built. One shard's outage would stop all, and each round costs the leader messages. |
| Producers accumulate for each owner | Not built. An outage would hold each group once for each producer, and producers would have to agree on where a range ends. |
| Owners pull the chunks of each epoch | Chosen. A request names a log position, so its answer is a function of the log, and no state needs recovery. Each group is in memory once. |

A chunk never spans epochs, because a bucket may be at any epoch. That combines less in a catch-up than a table over the whole backlog would, but only the owner's merge pays for it. An epoch beyond the memory is cut at exact sequences, and its parts go into one open transaction: 2.5M distinct groups in one epoch passed through workers with 192 MiB of heap.

A refused transaction is repeated with fewer buckets, down to one. The other buckets commit first, and the refused ones then get single rows. Rows that cannot be combined, and failed expressions, take the same path.

## Transport

Requests go directly to the producer's worker. The alternative, `RunTransport` in `d4b4ac76`, stored each response as a run on one blob node, and passed only its location. It is not a full design on runs: it kept the direct requests, and wrote a run for each owner, where one for each epoch could serve all. Passing positions and locations through the leader instead was not built.

These are alternating runs on 16 cores of a quiet machine: 2M rows/s with Zipf 0.99 over a million merchants, 4 workers, 16 sink tasks and 4 PostgreSQL shards without fsync. Each measured 22 s after 20 s of warm-up, and its tables counted every saved row. The workers' time includes the generator and the writers.

| | Direct | Runs |
|---|---|---|
| Median lag of about 20 samples, ms | 519, 280, 498 | 384, 451, 470 |
| Highest lag, ms | 1,229, 736, 1,013 | 1,174, 1,272, 890 |
| Blob nodes, cores | 0.86, 0.71, 0.78 | 0.92, 1.24, 0.94 |
| Workers, cores | 2.86, 2.24, 2.40 | 2.33, 3.16, 2.43 |

The host delayed the first direct run and the second with runs. The lag does not differ. Runs cost the blob nodes about 0.2 cores more, triple the calls, and fail when disks are full, so they were removed. Short intervals were not compared.

## Results on a small machine

Each is one run on 6 cores of a busy machine, half of them for PostgreSQL, with 2 workers, 2M rows/s and the same merchants. The other three cores were saturated. Both precede the copy in the table's order (`0e52166d`), whose own gain was not measured; that copy was 12% of a worker's profile.

| Shards | Committed rows/s | Lag, s | Writes a second |
|---|---|---|---|
| 1 | 1.95M | From 9.2 after the start to between 2.5 and 4.7 | 299,000 |
| 4 | 1.84M | 1.6 to 2.1, rising slowly | 335,000 |

## What failed

- **A truncation's epoch kept in the leader's memory.** A rewind lowers the truncation within a generation, so later reports looked old and were dropped. Seeds 37 and 291 of the scenario `shuffle` then never finished.
- **Workers accepted no connections before.** A firewall between them would have stalled a sink that is now the default. So the leader avoids workers with broken links, until the sink runs on one.

## Open

- Owners write no runs, and a new owner starts at the truncation. While one shard is down for long, each restart of another shard's owner reads that whole backlog, although it drops the changes. A scan of only the indexes would skip it.
- Options are not restored for a replay of lost commits, as they are under `shard_by: vnode`. The sink stops instead.
- A shard that is restored while another is down retries with `the sink has lost commits`, until the truncation reaches it or `sink rewind` runs.
- No long outage was timed, nor Valkey, whose commits write the progress of every bucket even for one row.
- Nothing was run with more than 16 sink tasks. By calculation, 80 send and receive 320 messages a second each at a 1 s interval, and 800 at shorter ones.
