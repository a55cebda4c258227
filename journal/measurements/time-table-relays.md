# Where the time goes at full size, with planned barriers, relays and a billion cards (`910a3ed1`)

## Questions

1. Do 10 checkpoints a second hold for minutes, with 80 more shards, and how fresh are healthy rows then?
2. Does a change of leader stay within 1.5 s, and do a frozen broker's partitions leave the others alone?
3. How fast does a source backlog drain, and a billion cards' backlog after a restart of all workers?
4. Does a sink that is sharded by group work on separate machines?

## Result

**Every key was right, the leader does 10 checkpoints a second, and its changes take at most 1.2 s. The gate's 4 s, the freshness tail, the source backlog and the catch-up miss their targets.**

The setup is that of the [previous run](time-table-writer-groups.md), with a billion cards, two cores for each producer, and `benchmarks/cluster/full-size.timeline`. All 100 shards matched the regenerated input, for 3,497,593,127 rows. **Each figure is one sample.** Workers had 2 to 4% of their time stolen, against about 10% before. [`benchmarks/results/pipeline-910a3ed1`](../../benchmarks/results/pipeline-910a3ed1) has the generated tables.

| Phase | Half | 90% | Last | Limit |
|---|---|---|---|---|
| **Catch-up** of 2.4 billion rows, with all workers restarted | 224 s | 293 s | **Over 360 s** | 172, 263 and 303 s for a bare client on the other 76 shards afterwards, with a cold page cache, statements only |
| Its first commit | 14.2 s | 17.7 s | 18.6 s | About 1 s after the workers' start |
| **Source backlog** of 2 minutes, by partition | 20.2 s | 49.8 s | **80.6 s** | 30 s at 10 million rows a second |

Four shards were not within 2 s of the head when the run ended, and the percentiles omit them. The bare client had not finished on them either when the machines were released, and on one other it had not caught up after 20 passes. The median took 1.30 times the bare client, against a target of 1.25. From 270 s on, 20 shards also served the merchants' sink, two of those four among them.

| Single requests | Typical | Slowest 1% | Longest | Limit | Before, typical |
|---|---|---|---|---|---|
| Checkpoint, healthy, 1 s interval | 66 ms | 191 ms | 191 ms | 15 ms | 156 ms |
| Checkpoint, 100 ms interval: **10.0 a second, the leader 39% idle** | 86 ms | 359 ms | 380 ms | | 401 ms; 4.2 |
| Valkey's freshness, 100 ms interval | 224 ms | 1,792 ms | 9.6 s | 80 ms | 491 ms |
| The same with `max_barrier_wait: 30ms` | 184 ms | 3,340 ms | 12.1 s | | |
| The same while 4 workers pause and 2 disks are slow | 179 ms | 479 ms | 2.6 s | | 651 ms |
| Valkey's freshness in the first 90 s of the catch-up | 1.2 s | 23 s | 41 s | | 875 ms, without a restart |

With the pauses, 3.5% of the rows were exempt, and the others had a p99.9 of **1,381 ms** in the worst 10 s.

| Fault | Longest checkpoint | Longest save delay |
|---|---|---|
| Leader killed in the outage, after 15 minutes | 1,184 ms | 3.6 s sampled; at most 4.7 s |
| Leader frozen for 10 s | 866 ms | At most 3.4 s |
| Leader killed near the end of the catch-up | 480 ms | At most 5.2 s, with an acknowledgement 3.9 s late |
| Worker killed; frozen; blob node destroyed | 668; 717; 110 ms | 2.2; 2.3; 1.5 s |
| One broker frozen for 6 s | 207 ms | 7.0 s, with an acknowledgement 6.0 s late |
| All workers killed | 7.6 s | 21.6 s |
| None, 130 s into the catch-up | | **6.3 s sampled** |

During the broker's freeze, the other partitions' freshness had a p99.9 of 1,815 ms in the worst 10 s, against 1,862 ms in the healthy phase. No change of leader occurred at the 100 ms interval, so the [relays' return](short-interval-at-scale.md) is still unconfirmed.

**Merchants.** A sink of a million merchants on 20 shards, with 80 sink tasks, ran for the last 90 s at a lag of 1.4 s. Its counts summed to the 186,958,634 rows that it had been given; single groups were not compared. It cost the workers about 3,000 ns a row.

## What the machines did

Percent of each machine's time. "Kernel" is all busy time outside the process.

| Phase | Role | Process | Kernel | Stolen | Idle | Process, ns a row |
|---|---|---|---|---|---|---|
| Healthy, first minutes | Leader | 29 | 28 | 4 | 38 | 147 |
| | Workers | 13 | 9 | 2 | 77 | 7,840 |
| | Blob nodes | 3 | 6 | 2 | 88 | 1,910 |
| | PostgreSQL | 36 | 6 | 1 | 56 | 14,630 |
| | Valkey | 20 | 20 | 2 | 57 | 2,020 |
| Late in the outage | Workers | 10 | 9 | 2 | 79 | 6,170 |
| 100 ms interval | Leader | 47 | 14 | 1 | 39 | 235 |
| | Workers | 17 | 12 | 3 | 69 | 10,090 |
| Catch-up, first 210 s | Leader | 37 | 36 | 23 | **4** | |
| | Workers | 32 | 13 | 4 | 52 | 19,340 |
| | PostgreSQL | 69 | 9 | 1 | 20 | |

At 100 ms a segment was durable 2 ms after its barrier. Its report reached the leader after 26 to 31 ms, the last one after 50 ms with the wait and 101 ms without, and the commit took 15 ms. Valkey's commit took 22 to 31 ms.

## Why the last ones were last

- **Valkey's tail is its rewrite of the append-only file.** The three shards with rows over 3.5 s old at 100 ms were each in a rewrite of 16 to 20 s, on their only core. One fell 66 s behind around a rewrite of 26 s that met the source backlog.
- **The catch-up's shards were not saturated.** The median one ran no statement 19% of the time, and made 10.9 million updates. The leader was saturated, and relays are not chosen at a 1 s interval. In the first minute, sink tasks' requests waited 400 ms for it, and their reads 470 ms for admission. At times the sink also got a new plan every second or two.
- **The source backlog's last partitions were not traced.** The job had ten partial restarts of writers in those minutes, and one producer's acknowledgements were 16 s late.
- **Plans move too much.** Without a fault, one plan restarted 157 writers on 46 workers.

## Wrong guesses

- "A catch-up needs nothing from the leader." With 320 sink tasks that read a backlog, its queue decides their pace, or at least takes a large part of their time.
- Freshness was meant to bound the save delay while no leader answers the recorder. A late shard hid that bound.
