# Where the time goes at full size (`e85b3ebb`, release 0.5.0)

**Every key was right, the catch-up is near the warehouse's limit, and the run missed the gate.** Both kills of the leader stalled all checkpoints, for up to 24.6 s.

## Questions

The planned 20-minute outage had never run with Kafka, 300 million cards and 80 shards. One machine carries about a tenth of that load, so it cannot say how long the catch-up takes, where each role's time goes, why rows were saved 75 s late in the [last attempt](full-size-pipeline.md), or what limits the ingest.

## Setup

One run of 33 minutes with `benchmarks/cluster`, default settings and TLS: 2M Avro rows/s in 400 partitions. There were 120 workers, 111 blob nodes, 3 coordinators, 80 PostgreSQL shards, 20 Valkey shards and 40 producers with one core each, and 6 brokers with 6 cores. The machines' speed differs by up to a factor of 2, a round trip takes 2 ms, and their traffic passes through tunnels that use their own cores. **Each figure is one sample.**

All 80 PostgreSQL and 20 Valkey shards matched the regenerated input, for 3,963,945,157 rows.

## Time against the limit

| Phase | Half | 90% | Last | Limit | How the limit was counted |
|---|---|---|---|---|---|
| **Catch-up** of 2.4 billion rows, by shard | 40.8 s | 49.5 s | **96.8 s** | 33.6, 43.4 and 94.9 s | A bare client on the same shards afterwards, with warm buffers; only its statements count |
| Reading 1.8 billion rows again after a rescale, by worker | 13.5 s | 16.5 s | 23.5 s | 3.2 s | 49 GB over 120 links of 130 MB/s |
| Ingest of a source backlog of 119M rows, by rows | 6 s | 15 s | 29 s | 10 s | Its best second, 13.6M rows, less the 2M that keep arriving |
| Start of the sink on 80 shards | | | about 35 s | | |

| Single requests | Typical | Slowest 1% | Longest | Limit |
|---|---|---|---|---|
| Checkpoint, healthy, 1 s interval | 81 ms | 215 ms | 221 ms | 15 ms: 1 for the barrier, 4 to 10 for the last block on three replicas, 5 for Raft |
| Checkpoint, during the catch-up | 77 ms | 230 ms | 230 ms | |
| Checkpoint, 100 ms interval; **only 4.3 complete each second** | 369 ms | 574 ms | 611 ms | |
| Valkey's freshness, 1 s interval, healthy | 913 ms | 1,587 ms | 4,861 ms | 540 ms typical |
| The same during the catch-up | 842 ms | 1,444 ms | 2,485 ms | |
| The same while 4 workers pause for 300 to 800 ms every 5 s | 1,030 ms | **3,197 ms** | 7,451 ms | As healthy, for 97% of the rows |
| The same at a 100 ms interval, with no injected fault | 464 ms | **812 ms** | 4,930 ms | 80 ms typical |

| Fault | Longest checkpoint | Longest save delay |
|---|---|---|
| Worker killed; frozen for 10 s | 1,240; 1,038 ms | 3.1; 3.8 s |
| Blob node destroyed | 328 ms | 3.3 s |
| Rescale to 520 actors, in the outage | 1,010 ms | 3.8 s |
| 4 workers pause, for 2 minutes: 9 new generations | 1,139 ms | **7.0 s** |
| **Leader killed, in the outage.** It was disturbed for 77 s, and declared 56 healthy workers down. | **24,626 ms** | **39.8 s** |
| **Leader killed again,** with healthy sinks; 26 s | **11,716 ms** | **11.2 s** |
| **One broker of six frozen for 6 s.** Five checkpoints had no row from any partition. | 246 ms | **8.1 s** |

## What the machines did

Percent of each machine's time, as the mean of its role, from `/proc` each second. "Kernel" is all busy time outside the process: mostly the network and its tunnel, and also the sampler.

| Phase | Role | Process | Kernel | Stolen | Disk wait | Idle | Sent, MB/s | Process, ns a row |
|---|---|---|---|---|---|---|---|---|
| Healthy | Leader | 23 | 35 | 11 | 0 | 32 | 1.2 | 114 |
| | Workers | 18 | 15 | 4 | 0 | 64 | 4.8 | **10,680** |
| | Blob nodes | 4 | 7 | 2 | 1 | 86 | 0.7 | 2,460 |
| | PostgreSQL | 24 | 5 | 1 | 0 | 70 | 0 | 9,700 |
| | Valkey, with a tenth of the rows | 17 | 5 | 2 | 0 | 77 | 0.2 | 1,680 |
| | Brokers | 28 | 22 | 13 | 0 | 37 | 80 | 5,000 |
| Catch-up, until each shard is current | PostgreSQL | **87** | 5 | 3 | 1 | 5 | 0 | |
| Its first 26 s | Workers | 19 | 16 | 3 | 0 | 62 | 7.3 | |
| Reading again, first 9 s | Workers | 51 | 26 | 16 | 0 | 7 | | |
| Source backlog, 11.1M rows/s for 11 s | Workers | 38 | 26 | 9 | 0 | 27 | 24 | 4,080 |
| | PostgreSQL | 82 | 5 | 2 | 0 | 11 | 0 | 5,900 |
| | Brokers | 28 | 24 | 7 | 2 | 40 | 439 | 890 |
| 100 ms interval | Leader | 26 | 45 | 28 | 0 | **1** | 1.8 | |
| | Workers | 20 | 18 | 4 | 0 | 58 | 5.0 | 11,860 |
| Second leader kill | New leader | 58 | 26 | 16 | 0 | **0** | 2.1 | |

Idle workers wait for input, and idle PostgreSQL shards for the next epoch. In the catch-up, 5% of the samples of a shard showed no running statement. The time inside a checkpoint was not attributed: the health events give about 22 ms for a typical writer's report, so most of the 81 ms is the slowest writers and the leader.

## Why the last ones were last

- **Catch-up: slower machines.** The last two shards took 96.8 and 79.2 s, with 11% and 18% of their time stolen, and the bare client needed 94.9 and 56.0 s on them. The third-last took 58.0 s. A shard's keys cannot move, so only less work for each key shortens this tail.
- **Leader kills: a saturated successor.** [The analysis](leader-collapse.md) has the causes.
- **Source backlog: not established.** Two workers were excluded for falling behind, and all writers restarted four times within 25 s. The hottest partition has about 2.5 times the mean load.
- **Rows saved late without a fault: one starved broker.** The save delay reached 15.0, 7.1 and 4.1 s while one broker had 49 to 56% of its time stolen. In the first case its intake fell, and the status showed no lag, so those rows had probably not yet reached Kafka. That fits the 75 s of the last attempt. The producers report only what they have handed to their client, so the benchmark must record acknowledgements.

## Also seen

- **The brokers' cost follows the requests, not the rows.** They used 10 cores at 2M and at 11M rows/s. One worker sent them 430 segments a second, for 3 or 4 partitions. Fetching is the workers' largest thread, at 6.6% of a core; parsing and encoding take 3.2%.
- The job had 41 writer generations. Each restarts all writers and moves healthy workers' ranges: one went from vnode 1,945 to 2,437 and back within 51 s.
- A catch-up's first commit came after 8.6 s at the median, and one shard committed nothing for 18 s, although transactions are meant to take a second.
- The status estimated the catch-up at 943, 44, 89, 312 and 26 s in its first 33 s.
- Blob nodes read 6.0 MB/s from disk to send 0.7 of fresh rows. In the catch-up's first 26 s their intake doubled, to 8.3 MB/s; the suspect is the balancer moving blobs that are about to be deleted.
- The status said `backpressured` in nine samples, far below the cap.
- The leader receives 1,300 requests a second. A fifth of its Java samples are in `BlobService.advanceState`, half of those in `DegradedBlobs.sweepBlobs`.

[`benchmarks/results/pipeline-0.5.0`](../../benchmarks/results/pipeline-0.5.0) has the checkpoints and the events. The kills were at the Unix times 1799594060 and 1799595330, and the outage lasted from 1799593720 to 1799594920.

## What follows

| Finding | Kind | Change |
|---|---|---|
| The leader is saturated by messages, and a successor takes its own delay for faults | Busy, then waiting for itself | Fewer messages, no verdict from its own latency, and a takeover that sends differences |
| One slow worker or broker delays or restarts every writer | Tail | Generations for each writer group; checks of brokers off the rows' path |
| Half of a worker's time is fixed, and the brokers' cost follows the requests | Busy | Fetches just ahead of each flush |
| The catch-up is within 1.02 times the bare client at the last shard, but a restart reads the backlog again | At the limit, unless readers restart | Combined runs |
