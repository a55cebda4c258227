# Cost of the fixes of 0.5.0

Several fixes touch the row or barrier path. They were timed together against 0.4.0 (`ef07d24c`), first at `13b88fd1`. Only Valkey's CPU time and the longest checkpoint beside Valkey differ by more than the spread of the runs.

## Method

Each commit's archive ran both commands three times, alternately, on an idle machine with 32 cores (AMD EPYC). Every run verified its rows.

```sh
bin/epochlog bench --duration 15s --json --actors 400 --rate 2000000
bin/epochlog bench --duration 15s --json --input kafka_json
```

| Load | Figure | 0.4.0 | `13b88fd1` |
|---|---|---|---|
| Generator, 2 million rows/s | Product's CPU, ns for each row | 1,692, 1,497, 1,490 | 1,497, 1,427, 1,564 |
| | Longest checkpoint, ms | 151, 23, 35 | 24, 34, 29 |
| Kafka to grouped PostgreSQL, 200,000 rows/s | Product's CPU, ns for each row | 10,413, 9,604, 9,695 | 10,013, 10,038, 10,296 |
| | PostgreSQL's CPU, ns for each row | 10,110, 9,311, 9,505 | 9,233, 9,342, 9,366 |
| | Longest checkpoint, ms | 32, 40, 26 | 55, 42, 26 |

The median CPU time of the Kafka load is 3.5% higher, which three runs do not resolve.

## With an outage, at `96990b2d`

That commit adds the division of credit by demand, and further fields in polls, reports and heartbeats. The same kind of machine ran this command three times for each commit, alternately.

```sh
bin/epochlog bench --duration 15s --outage 15s --json --actors 400 --rate 2000000
```

| Figure | 0.4.0 | `96990b2d` |
|---|---|---|
| Longest save delay, ms | **5,782**, 2,948, 3,504 | 3,675, **4,672**, 3,217 |
| Product's CPU, ns for each row | none, 1,767, 1,828 | 1,640, none, 1,715 |
| Longest checkpoint, ms | none, 675, 620 | 913, none, 732 |
| Catch-up, s | none, 4.2, 9.2 | 17.8, none, 10.9 |

One run of each commit missed the gate of 4 s, and so has no figures. In all other runs the checkpoints rose from 20 ms to about 400 ms after the first phase, as they do when this machine's disk slows down under sustained writes; the disk itself was not measured. The CPU time has not risen. Both catch-ups of `96990b2d` were slower than both of 0.4.0, which two such runs can neither confirm nor exclude.

So `3e8d8468` was timed with half the rate, at which the checkpoints stayed fast:

```sh
bin/epochlog bench --duration 5s --outage 20s --json --actors 400 --rate 1000000
```

| Figure | 0.4.0 | `3e8d8468` |
|---|---|---|
| Catch-up of about 22 million rows, s | 2.46, 2.50, 2.56 | 2.56, 2.79, 2.49 |
| Product's CPU, ns for each row | 3,437, 3,569, 3,126 | 3,579, 3,574, 3,092 |
| Longest checkpoint, ms | 101, 34, 28 | 50, 37, 26 |

All six runs passed the gate. The median catch-up is 2% longer and the median CPU time 4% higher, which three runs do not resolve.

## With Valkey, at `c9cd2ff8`

That commit adds a writer token to each blob append, and more work to Valkey's commit script. The host was busy: the virtual CPUs waited 79 to 733 s in a run, and the CPU times rose with that wait. So these runs show only large differences.

```sh
bin/epochlog bench --warm-up 12s --duration 12s --json --actors 400 --rate 2000000
bin/epochlog bench --warm-up 15s --duration 12s --json --input kafka_json --rate 100000 --valkey-shards 2
```

| Load | Figure | 0.4.0 | `c9cd2ff8` |
|---|---|---|---|
| Both | Wait of the virtual CPUs, s | 733, 555, 79 | 602, 416, 413 |
| Generator | Product's CPU, ns for each row | 2,521, 2,094, 1,561 | 2,835, 1,915, 1,813 |
| | Longest checkpoint, ms | 112, 55, 24 | 632, 215, 32 |
| | Freshness p99, ms | 2,197, 1,342, 1,169 | **15,856**, 1,841, 1,215 |
| Kafka to PostgreSQL and Valkey | Product's CPU, ns for each row | none, 30,970, 22,456 | 33,670, 30,908, 25,937 |
| | Valkey's CPU, ns for each row | none, 13,854, 11,594 | 16,914, 15,491, 14,829 |
| | Valkey's freshness p99, ms | none, 2,117, 1,693 | 2,230, 2,757, 1,892 |

One Kafka run of 0.4.0 printed no such figures, and its error was not kept. Valkey's CPU time was higher in all three runs than in both of 0.4.0, by 7 to 22% above the higher one; the list of keys and the checks of the counts are the likely cost. The freshness of 15.9 s is not explained.

## With Valkey on a quiet host, at `a9212ac0`

That commit adds the reset of a reloaded job's counts to Valkey's commit script. The Kafka command above ran again, alternately, and every run verified its rows.

| Figure | 0.4.0 | `a9212ac0` |
|---|---|---|
| Wait of the virtual CPUs, s | 0, 0, 121 | 19, 5, 0 |
| Product's CPU, ns for each row | 16,845, 16,509, 19,421 | 18,108, 19,719, 17,709 |
| PostgreSQL's CPU, ns for each row | 9,568, 9,166, 10,762 | 9,528, 10,433, 9,652 |
| Valkey's CPU, ns for each row | 9,001, 9,146, 10,169 | 10,306, 11,753, 10,315 |
| Longest checkpoint, ms | 29, 21, 32 | 53, 38, 40 |
| PostgreSQL's freshness p99, ms | 1,431, 1,346, 1,411 | 1,225, 1,228, 1,232 |
| Valkey's freshness p99, ms | 1,499, 1,497, 1,631 | 1,517, 1,612, 1,516 |

Valkey's median CPU time is 13% higher, and each run is above all of 0.4.0. The product's median is 7% higher, within the range of 0.4.0, whose highest run had a busy host. So that increase may be real too.

## Not measured

Saturation, the Kafka sink, the file and Debezium sources, the SQL sinks' request before their first transaction, versioned upserts, the pacing of a rate-limited sink, Flink, consumers, and a catch-up after `3e8d8468`.
