# A worker's cost at a 100 ms interval

**Problem.** In `bench --input kafka_avro --valkey-shards 4 --rate 200000 --key-count 5000000 --checkpoint-interval 100ms` the workers took 11,700 ns a row, and nobody had profiled them there. The target for the whole product is 4,800.

## The profile

At `b4055fdf`, 60 s after the start, with kernel stacks, on a shared machine:

| Threads | Share | Cause |
|---|---|---|
| Valkey's sink tasks | 21% | 43% of all garbage |
| The reader loop | 16% | Each event scanned every vnode seven times through streams |
| PostgreSQL's sink tasks | 14% | 16 connections commit ten times a second |
| G1, and the entry barriers of compiled code | 13% | A marking cycle every 3 s, which also disarms every compiled method |
| Parse, check, encode | 11% | See [columnar parsers](columnar-parsers.md) |
| Kafka fetch; writer loop | 7%; 6% | Mostly fixed for each round and append |
| Compilers; combiner; control loop | 6%; 5%; 2% | |

**Wrong guess:** that hand-offs and spinning explain the gap to a one-core worker. The kernel had 13% in all. An epoch has 5 rows for each vnode, so the cost of a vnode counts, and all code runs briefly on cold caches: a wake-up of the control loop takes about 250 µs.

## Changes

The runs are a quarter of that job: one worker, 1,024 vnodes, 10 partitions, 50,000 rows/s. Two variants ran side by side on six cores, **once each**, while the machine's load average was 20 to 70. Equal runs at different times differed by a quarter, so only pairs compare. Figures are the worker's CPU time in ms/s, 60 s after the start.

| Change | Without | With | Note |
|---|---|---|---|
| Regions of 4 MiB, a heap of 1 GiB and huge pages | 677 | 567 | Marking fell from 24 to 0, and pauses from 29 to 9 |
| One pass over the vnodes (`BacklogSummary`) | 122 to 130 | 56 to 70 | The reader loop alone, in different pairs |
| Huge pages | 464 | 405 | About 22 of that is marking, which only the first run had |
| Compact object headers, with earlier first-tier compilation | 403 | 379 | Not separated |
| No proactive major collections, with ZGC at 17,000 rows/s and 1 s | 148 | 138 | They were 5 to 11% on the one-core machines |
| A receive buffer that the kernel sizes, in place of Kafka's 64 KiB | | | Not measured alone |
| The segment ends with its prefetch | 18 | 14 | The append threads of three blob nodes, together with their earlier compilation. The median checkpoint was 32 and 17 ms, on saturated cores. |

**The heap.** `GCTimeRatio=99` grew the heap in two runs of three. In the third, the adaptive threshold kept marking a heap of 430 MiB with 125 live. `MinHeapFreeRatio=80` sizes it by the live data. The price is memory: a busy worker's peak resident size rose from 0.8 to 1.4 GB, within its limits. `-Xms1g` would also cost idle nodes that much.

**The early segment.** A prefetching source has no rows between its fetch and the barrier, yet its index took a second append and fsync. Now both share one, and the report waits for the barrier, so the leader sees no difference. It needs an announced barrier; above an interval of 250 ms, a small cluster often announces too late. The lead may be half of the interval.

**Deferred polls.** At full size and 100 ms, the reader loop became a worker's largest thread, and a warehouse that was down made 4,500 of the sinks' 7,700 reads a second. At intervals up to 250 ms, a combining sink task now polls only every 750 ms while it is disconnected, or until 250 ms before its `commit_interval` ends. It then reads those epochs together. A longer pause would make them historical reads. This has not been timed at full size.

## Compilers

| Option | Result |
|---|---|
| The JVM's own inlining limits | Compilers 215 ms/s against 109, and the rest at most 15% less. Not chosen. |
| The optimizing compiler after 500 calls in place of 5,000, in workers | 455 against 520 ms/s at 60 s, but 430 against 427 at 200 s, with equal totals of 131 s. A start costs 40% more. It would only move work ahead of the benchmark's window. **Not chosen.** |
| The same in blob nodes | Three nodes: 125 against 168 ms/s at 60 s, and 57 against 87 at 200 s. Each had then used 14.6 s against 13.8, so it pays after about five minutes. Chosen, and it flatters a short benchmark too. |

## The whole job

The first command, with 60 s measured, in three alternating runs on a quiet machine. These include the other changes up to `52545344`.

| ns a row | 0.5.0 | `52545344` |
|---|---|---|
| Product | 17,683; 18,140; 18,701 | 14,316; 13,730; 14,892 |
| Workers, core-seconds | 159 to 168 | 127 to 138 |
| Blob nodes, core-seconds | 28 to 30 | 14 to 15 |

That is 0.79 times the release. **The target of 0.33 is missed.**

## Short jobs may have become costlier

`benchmarks/run-formats --values 30000000` runs jobs of a million rows on a new cluster of ten nodes. On six cores of a shared machine, alternately, in thousands of rows per core-second over all nodes:

| Kafka input | 0.5.0 | `5b4747da` | Ratio of medians |
|---|---|---|---|
| JSON, shuffled | 77; 103; 87 | 78; 84; 85 | 0.96 |
| JSON, nested | 96; 119; 111 | 108; 112; 101 | 0.98 |
| JSON | 167; 155; 171 | 128; 140; 168 | **0.84** |
| Protobuf | 65; 86; 86 | 63; 65; 83 | **0.75** |
| Avro | 178; 237; 178 | 191; 217; 194 | 1.09 |

The ranges overlap, but all five warm-up jobs also had 9 to 29% fewer rows per core-second. A row costs 5 to 15 µs here, so these jobs measure mostly compilers and idle nodes. The cause has not been traced. The suspects are the blob nodes' early compilation, and the copies of the parallel conversion. Repeat it with larger jobs on a quiet machine, with and without each. Tiny rows, 1 KiB rows and `LogWriter` were not timed.

## What remains

After 200 s, at `5bdc304d`: Valkey's sink tasks 35%, PostgreSQL's 16%, the reader loop 15%, parsing and encoding 8%, the writer loop 7%, the fetch 6%, the combiner 6%. No method has more than 2%.

About a tenth is still for each vnode and epoch: a table of some 20 objects for 5 rows, and its progress. One table for a whole slice would remove that, but would be a second protocol beside sealed tables, runs and gaps. A `commit_interval` for PostgreSQL divides its share of that.
