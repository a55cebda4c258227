# Fewer blobs, and not smaller records, hold a 13-hour outage

**Problem.** Each writer closed a blob every 30 s, and a blob counts 1,250 bytes of a 528 MiB limit. By that arithmetic 1,000 workers were throttled after 3.5 hours, and 200 jobs of four writers after about 1.5.

**Options.**

| Option | Blobs after 13 hours with 1,000 workers | Verdict |
|---|---|---|
| Pack records and inventories into primitive arrays, at about 250 bytes | 1.6 million | Not built. It fits the heap, but a new leader's first checkpoint waits for the inventories, and snapshots, sweeps and files all grow with the count. |
| Always close after 250 s | 200,000 | Not built. Delivered rows would stay for minutes, and every cluster would pay for larger indexes. |
| The leader raises the age only for jobs that accumulate blobs, and only until a day fits | 242,000 | Chosen: `BlobAgePolicy`. A cluster of 120 workers keeps 30 s. |

The records also share their log id, node ids and vnode range. The estimate stays at 1,250 bytes, because a coordinator on few cores runs ZGC, which has no compressed pointers.

**Measured** with the default heap and coordinators on one core each, which other processes also used. Lightweight nodes added the blobs of 13 hours in two minutes, so the checkpoint histories were not full; the estimate reserves them. One run each.

| | Blobs | Estimate | Live heap | Snapshot | Checkpoint p50 / maximum | At a leader kill | Member with an empty disk |
|---|---|---|---|---|---|---|---|
| 1,000 workers, 110 blob nodes | 241,586 | 318 MiB | 291 MiB | 40 MiB | 53 / 248 ms | 4.5 s | up after 15 s |
| 200 jobs of 4 writers, 6 blob nodes | 212,981 | 350 MiB | 272 MiB | 37 MiB | 34 / 894 ms | 3.3 s | up after 22 s |

Both kills exceed 3 s, with a profiler attached. With 1,000 workers, 2.1 s pass while the new leader answers their first heartbeats, and the JIT compiler takes a third of its core.

Real writers were checked with 16 jobs and `-Xmx128m`, through a 12-minute outage with a killed leader, blob node and worker. The count rose by about 150 a minute to 1,132 in minute 5, and was 1,235 in minute 12. The rows were exact.

**Work that grew with the blob count.** Every 40th heartbeat, each full inventory and each `job drop` classified all replicas of a node in one step, at about 1.4 µs each. Heartbeats now continue that scan in batches. The sweep for degraded blobs takes 1,000 blobs a step unless a replica may be lost.

**Cost.** Each segment's index lists the earlier ones of its blob, at about 13 bytes each, so a writer stores up to 1.5 KB a second more. With writers of 1 KB/s, disk use went from 1.42 to 1.64 times the backlog in the run above. It is about 1% for a writer of 2,000 rows/s. The forecast ignores blobs that end early because a replica was slow.

**Wrong guess.** The benchmark first filled until the forecast had fallen by 13 hours. Its shorter checkpoint interval changes the forecast itself, so it stopped at 150,000 blobs.
