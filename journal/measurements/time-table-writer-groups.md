# Where the time goes at full size, after the leader's redesign and writer groups (`61cb9b16`)

## Questions

One machine has light nodes, no network and no tunnels, so it cannot answer these:

1. Does a one-core leader now fail over within 1.5 s under 120 workers, 111 blob nodes and 100 shards, after its followers have idled for 15 minutes?
2. Does it complete 10 checkpoints a second, and how idle is its machine then?
3. Do a worker's fault and a frozen broker leave the other partitions alone?
4. What do the new fetches, Valkey commits and combined runs cost at this size?

## Result

**Every key was right, and the leader no longer collapses. The run still missed the gate's 4 s, a 100 ms interval is as slow as before, and the catch-up's tail got worse.**

The setup is that of the [run of 0.5.0](time-table-0.5.0.md), with `benchmarks/cluster/full-size.timeline`. All 80 PostgreSQL and 20 Valkey shards matched the regenerated input, for 3,310,006,970 rows. **Each figure is one sample, and the two runs had different machines:** these workers had 9 to 11% of their time stolen until the catch-up, against 4%. [`benchmarks/results/pipeline-61cb9b16`](../../benchmarks/results/pipeline-61cb9b16) has the generated tables, the checkpoints and the events.

This commit precedes `max_barrier_wait`, the deferred inventories, the coordinator's first-tier compiler, and the restored lead of Kafka's fetches.

| Phase | Half | 90% | Last | Limit | 0.5.0 |
|---|---|---|---|---|---|
| **Catch-up** of 2.4 billion rows, by shard | 42.3 s | **67.4 s** | **98.4 s** | 34.7, 46.1 and 55.8 s: a bare client on the same shards afterwards, statements only | 40.8, 49.5 and 96.8 s, against 33.6, 43.4 and 94.9 s |
| Its first commit | 10.2 s | 12.4 s | 16.8 s | About 1 s after the server's start | 8.6 s at the median |

| Single requests | Typical | Slowest 1% | Longest | Limit | 0.5.0, typical |
|---|---|---|---|---|---|
| Checkpoint, healthy, 1 s interval | **156 ms** | 378 ms | 378 ms | 15 ms | 81 ms |
| Checkpoint, in the 180 s from the warehouse's return | 105 ms | 369 ms | 424 ms | | 77 ms |
| Checkpoint, 100 ms interval; **4.2 complete each second** | 401 ms | 805 ms | 1,009 ms | 10 a second | 369 ms; 4.3 |
| Valkey's freshness, 100 ms interval | 491 ms | 1,022 ms | 1,825 ms | 80 ms typical | 464 ms |
| The same while 4 workers pause | 651 ms | 1,449 ms | 2,797 ms | | Not run at 100 ms |
| Valkey's freshness during the catch-up, 1 s interval | 875 ms | **2,911 ms** | 8,162 ms | 540 ms typical | 842 ms; 1,444 ms at 1% |

With the pausing workers, the rows that are not exempt had a p99.9 of 2,148 ms in the worst 10 s, and 5.5% were exempt.

| Fault | Longest checkpoint | Longest save delay | 0.5.0 |
|---|---|---|---|
| **Leader killed** in the outage, after 15 minutes | **1,529 ms** | At most 4.9 s | 24,626 ms; 39.8 s |
| **Leader frozen** for 10 s | **1,854 ms** | At most 5.7 s | Not run |
| **Leader killed** after the catch-up | **956 ms** | At most 3.2 s | 11,716 ms; 11.2 s |
| Worker killed; frozen for 10 s | 691; 604 ms | Hidden by the slow producer; 2.2 s | 1,240; 1,038 ms |
| Blob node destroyed | 375 ms | 1.8 s | 328 ms |
| 4 workers pause, for 2 minutes | 1,473 ms | 2.5 s | 1,139 ms; 7.0 s |
| One broker frozen for 6 s | 792 ms | 8.2 s; Kafka acknowledged those rows 6.6 s late | 246 ms; 8.1 s |

No change of leader was followed by a recovery. One worker was excluded 9 s after the last, for stolen processor time. A save delay counts until the next epoch that the recorder has sampled. It got no status for 4.3 and 5.2 s at the first two changes, so those bounds are loose, and the true delays were not measured. Once, after the catch-up, the save delay reached 6.7 s while an acknowledgement was 5.5 s late.

The writers had 32 partial restarts, and one restart of all after the start. The freshness of each partition was not recorded during the broker's freeze, so question 3 is answered only for workers.

## What the machines did

Percent of each machine's time, as the mean of its role. "Kernel" is all busy time outside the process: mostly the network's tunnel, and also the samplers.

| Phase | Role | Process | Kernel | Stolen | Disk wait | Idle | Process, ns a row | 0.5.0 |
|---|---|---|---|---|---|---|---|---|
| Healthy, first minutes | Leader | 25 | 26 | 23 | 0 | 26 | 126 | 114 |
| | Workers | 16 | 9 | 9 | 0 | 66 | 9,900 | 10,680 |
| | Blob nodes | 5 | 7 | 8 | 1 | 79 | 2,810 | 2,460 |
| | PostgreSQL | 23 | 3 | 4 | 0 | 70 | 9,190 | 9,700 |
| | Valkey | 20 | 21 | 8 | 0 | 52 | 2,000 | 1,680 |
| | Brokers | 25 | 15 | 17 | 1 | 42 | 4,450 | 5,000 |
| Healthy, after the catch-up | Workers | 11 | 9 | 5 | 0 | 75 | **6,970** | |
| | Blob nodes | 3 | 7 | 3 | 1 | 86 | 1,680 | |
| | PostgreSQL | 20 | 3 | 2 | 0 | 75 | 8,130 | |
| | Valkey | 15 | 3 | 3 | 0 | 79 | 1,480 | |
| | Brokers | 22 | 17 | 9 | 1 | 51 | 3,920 | |
| 100 ms interval | Leader | 35 | 36 | 18 | 0 | **10** | 175 | 1% idle |
| | Workers | 16 | 11 | 11 | 0 | 63 | 9,650 | 11,860 |
| Catch-up, the median shard until it is current | PostgreSQL | 81 | 6 | 3 | 1 | 7 | | |

Idle workers wait for input, or for the next barrier. In the first minutes, compilers took 18% of the workers' time.

## Why the last ones were last

- **A checkpoint waits for its slowest writer.** At a 100 ms interval the medians were 26 ms for the first report, 75 ms for the median one, and 186 to 194 ms for the last. Only one barrier is open, so each is already overdue when it is announced, and a writer fetches, parses and uploads after it. Fewer messages could not change that. At 1 s the median report took 20 to 40 ms and the last 77 to 175 ms. Both fell with the stolen time. Why a given writer was last was not recorded.
- **The leader is still busy.** With the pausing workers, at about 3 checkpoints a second, each worker sent it 10 data segments a second, and blob nodes 210 in all. The driver's status requests took 630 kB/s of the 1.7 MB/s that it sent.
- **The last shards had more work.** The last five made 4.0 to 4.3 million updates, against 2.9 million at the median, and were 68 to 85% busy. The last took 2.7 times its own bare client's time. A longer catch-up also has more new rows, so cause and effect are not separated. The sink had about 20 new plans in its catch-up.

## What failed, and wrong guesses

- **One producer's core was too slow for the hottest partitions,** twice. Its rows reached Kafka up to 100 s late during the first 5 minutes, until it got a machine with 3 cores. So the healthy phase has no valid save delay or freshness tail. Give the producers two cores, or divide the partitions by load.
- **The freshness recorder takes about 18% of a Valkey shard's core** while it runs, which includes its JVM's start. It distorts what it measures.
- The machines' count of TCP segments includes the tunnel's own. By connection, one worker sent the brokers 291 segments a second at the 100 ms interval, against 430 at 1 s under 0.5.0.
- Blob nodes still read 4 to 8 MB/s from their disks with [tail reads in memory](../decisions/tail-reads-from-memory.md). That fits the scrub's 8 MiB/s, and not fresh rows as first assumed.
- The status said `backpressured` in 19 samples, far below the cap, as under 0.5.0.
