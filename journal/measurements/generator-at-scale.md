# A generator job on 318 machines

One run at commit `6fd2367` on 318 machines: 400 actors, 2 million benchmark rows a second, one barrier a second, mutual
TLS between the nodes, and a 20-minute outage of both sinks with nodes failing in it.

**The run passed the [gate](../../docs/bench.md#the-gate).** Both sinks held all 4,195,982,873 saved rows, each once, unaltered and in order.
The longest checkpoint took 2.6 s, and the 2.4-billion-row backlog drained in 42 s. The target for the checkpoint p99 was missed.

![Checkpoint latency, backlog, sink rate and disk use, with the faults marked](../../benchmarks/results/full-scale/plot.svg)

| Mark | Event | Longest checkpoint in the next 10 s |
|---|---|---|
| 1, 2 | Both sinks' databases stop | |
| 3 | A compute node (2 workers) loses power | 1,172 ms |
| 4, 5 | Another is frozen, and woken after 30 s | 1,210 ms, 83 ms |
| 6 | A blob machine is destroyed; its replicas are restored within 20 s | 98 ms |
| 7, 8 | The coordinator leader is killed, and restarted after 30 s | 2,607 ms, 133 ms |
| 9, 10 | Rescale to 520 actors, and back to 400 | 265 ms, 117 ms |
| 11 | The killed compute node is started again | 113 ms; **1,432 ms** after 12 s, when its new JVMs got actors |
| 12, 13 | The digest sink returns; all its readers restart during the catch-up | 150 ms |
| 14, 15 | PostgreSQL returns; all its readers restart during the catch-up | 89 ms |

## Targets

| Target | Measured | |
|---|---|---|
| Every saved row exactly once and in order, in both sinks | Every row compared with regenerated input; no difference | met |
| No checkpoint over 3 s | 2,607 ms | met |
| Every row saved within 4 s of its scheduled time | 3,756 ms | met |
| Checkpoint p99 at most 100 ms in each phase | 97 to 265 ms | **missed** in four of five phases |
| p99 in the outage's last 5 minutes at most 1.25 times that of its first 5, plus 20 ms | 84 ms and 107 ms | met |
| Catch-up into a sink without a limit in 60 s | 42.1 s for 2.41 billion rows, with a restart of all readers; slowest vnode 3212 | met |
| Catch-up into PostgreSQL within 15% of the time that its own limit needs | 318 s for 2.58 billion rows, against 492 s; slowest vnode 3628 | met |
| A rescale pauses ingest for at most one interval | Longest checkpoint 265 ms for a change of parallelism; 1,432 ms for the move onto new JVMs | met; **missed** for the move |
| Disk in use 120 s after catch-up below 5% of its peak | 6.9 of 559.2 GB, 1.2% | met |
| 1 GiB of heap and 512 MiB of direct memory | Every node ran within these limits | met |
| At least 85% of linear scaling | On 100 machines, 85 to 90% of ten clusters on the same machines; [80% against other machines](#saturation). 85% on 30. | met on the same machines |

A row took 71.0 bytes for each replica. Ingest averaged 2,000,318 rows a second and was never throttled.

## Checkpoint latency

From a barrier's due time until its checkpoint is durable, without the second before a fault and the 10 s after it.

| Phase | Seconds | p50 | p99 | Maximum |
|---|---|---|---|---|
| Healthy | 180 | 45 ms | 129 ms | 173 ms |
| Outage | 1,202 | 44 ms | 158 ms | 1,432 ms |
| Catch-up of the digest sink | 42 | 64 ms | 265 ms | 265 ms |
| Catch-up of PostgreSQL | 318 | 50 ms | 102 ms | 142 ms |
| After catch-up | 132 | 42 ms | 97 ms | 101 ms |

A checkpoint waits for the slowest of 120 workers and 360 replica writes. Of 1,800 checkpoints, 81 took over 100 ms:

| Count | When | What was measured |
|---|---|---|
| 37 | The 130 s after the failover, with a median of 93 ms | By then the hypervisor had taken 896 core-seconds from the new leader's machine. The other two coordinators lost about 140 each in the whole run. |
| 9 | Catch-up of the digest sink | Five coincide with a writer leaving a slow replica. |
| 4 | Mark 11 | Two workers got actors 2 s after they had started. |
| 31 | The other 1,662 checkpoints, whose p99 is 112 ms | 14 coincide with a slow replica or a stall of a whole machine, as do 9% of the faster ones. The cause of the other 17 is not known. |

The platform also takes about 50 ms from every machine at the same moment every 2 s, so the tail depends on where the barrier falls. A [later run of `b9abe6c` on 119 machines](failover-under-load.md#a-regression-check-on-119-machines)
had medians of 41 and 75 ms in alternate seconds, and a p99 of 245 ms.

## Catch-up

Over 5 s, the digest sink peaked at 98 million rows a second and PostgreSQL at 17 million. The shard with the hottest
card had 1.6 times the mean load and finished last, in 318 s against its own reference of 324 s.

The reference time is backlog / (limit - ingest) for the slowest shard. Each shard's limit is its rate of
binary `COPY` from `psql` on another machine, over 35 s: 109,000 to 212,000 rows a second. That is a
rough reference and not an upper bound, since machine speed varies: single shards took 0.5 to 1.3 times
their reference time, with a median of 0.81.

## Leader failover

**The limits hold with little margin.** The leader was killed twice on this cluster: once in the run, and once in its warm-up.

| | A new leader is ready | A new generation starts | The checkpoint is durable | Longest checkpoint | Longest save delay |
|---|---|---|---|---|---|
| Warm-up | 1.5 s after the kill | 2.2 s | 2.8 s | 2,856 ms | about 3.9 s |
| Run | 1.2 s | 2.7 s | 3.4 s | 2,607 ms | 3,756 ms |

Three kills on other machines, with the same workers, blob nodes and load, gave 860 to 1,540 ms; a leader was ready after 0.5 to 0.7 s. They ran a
[traced build](checkpoint-tail-at-scale.md) of an earlier commit, and their rows were not verified. Why the two elections above took longer is not known. Three kills at `b9abe6c` on 119 machines cost 598, 599 and at most 1,127 ms.

## Degraded machines

A later run at `e1c6724` had 120 workers, 99 blob nodes, 3 coordinators and 32 digest shards, each with **one** core, in
three zones. It had the same load, TLS and default settings. Faults of the leader and the zone met coordinators of `fa9a143`, and the leader's kill those of
`9d629bc`; by then the job had 520 actors. The digests of all 4,478,352,107 rows were right. Without a fault, checkpoints had a p50 of 60 ms and a p99 of 175 ms.

**The run missed the [gate](../../docs/bench.md#the-gate)**, mostly where the leader changed. Each fault ran once, for about 25 s unless noted. Bold figures miss a bound.

| Fault | Longest checkpoint, ms | p99 from 10 s later, ms | Longest save delay, ms |
|---|---|---|---|
| Worker delayed by 400 ms, with 10% loss, or starved of CPU | 212 to 860 | 87 to 112 | 2,105 |
| Worker cut from blob nodes or coordinators, either way | 1,080 to 2,268 | 110 to 159 | 3,243 |
| Worker at 15 Mbit/s; its return caused a second rollback | 2,152 | 75 | **4,251** |
| Worker flapping for 10 minutes: two rollbacks, and one for another machine | 1,618 | **583** | 2,744 |
| Worker frozen; killed | 904; 1,083 | | |
| Blob node throttled, delayed, lossy, starved, flapping or cut from a role | 171 to 454 | 126 to 344 | 1,721 |
| Blob node frozen | 136 | | |
| Follower delayed, or cut from its peers | 158, 206 | 110, 133 | 1,227 |
| Leader cut from the workers | 2,974 | 128 | **4,652** |
| Leader delayed | 2,885 | **916** | **5,752** |
| Leader starved | **4,749** | 87 | **5,853** |
| Leader killed, against a target of 1,500 | **2,764** | | |
| The leader's zone lost for 60 s, inside a backlog of 1.2 billion rows | **3,051** | **567** | **5,543** |
| Rescale | 338 | | |
| Catch-up of 1.47 billion rows, in 27 s | 1,182 | **789** | **4,960** |

Save delays come from samples of the status, so they are upper bounds. The [journal](degraded-machines-at-scale.md) has the causes.

## Saturation

Commit `6fd2367`, an unpaced generator, the digest sink, 3 actors for each worker and a backlog cap of 100 MB for each
worker. The rate is the lower of rows saved and rows committed, over the last 30 s of a run of about a minute. Each run had a new random set of machines, and its own
coordinators and digest databases, which are not counted. The digests of all 15 runs were verified.

| Workers + blob nodes | Runs | Million rows a second | Median for each machine | Of linear | Checkpoint p50 | Maximum | Blob nodes idle |
|---|---|---|---|---|---|---|---|
| 6 + 4 | 9 | 1.53 to 1.69 | 161,000 | | 230 to 292 ms | 721 ms | 11 to 22%, median 12% |
| 18 + 12 | 3 | 4.01, 4.12, 4.23 | 137,000 | 85% | 318 to 335 ms | 912 ms | 16 to 19% |
| 60 + 40 | 3 | 12.8, 13.0, 12.9 | 129,000 | 80% | 464 to 614 ms | 1,456 ms | 17 to 18% |

Machines differ by a factor of 2, so a second series at `c94a66b` ran one cluster of 100 machines alternately with ten simultaneous clusters of 10 on **the same** machines, in the same roles.
Each small cluster had one coordinator. The digests of this series were not verified.

| Million rows a second | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| One cluster of 60 + 40 | 13.1 | 13.1 | 13.7 |
| Ten clusters of 6 + 4, in all | 14.6 | 15.3 | 15.2 |
| Of linear | 90% | 85% | 90% |

The blob nodes' machines are the limit. Of the 3.1 microseconds that they spend on a row, the blob node's process has 0.6. The rest is the hypervisor, the network tunnels, the kernel, other
processes of the machine and idle time. In the large cluster they are idle for 0.13 to 0.22 microseconds more, because the load is less even, which is about half of the loss. The other half is
6 to 13% more processor time in the node and the tunnels, with about 9% more TCP segments. At this load writers often leave a replica that the hypervisor has paused, [about once in 10 s each](failover-under-load.md).

## Machines

Virtual machines with 4 GiB of memory for each core, JDK 25 and PostgreSQL 15. Their speed differs by up to a factor
of 2 and varies over time, a round trip takes about 2 ms, and their network runs through tunnels that use their own cores. The nodes had these [JVM options](../../docs/deployment.md#jvm-options).

| Count | Cores | Role |
|---|---|---|
| 120 | 1 | Workers, as 60 compute nodes |
| 110 | 1 | Blob nodes with 8 GiB of disk |
| 3 | **4** | Coordinators |
| 80 | 1 | PostgreSQL shards: one table without an index, durable commits, no TLS |
| 4 | 1 | PostgreSQL for the digest sink |
| 1 | 1 | Recorder |

[`benchmarks/results/full-scale`](../../benchmarks/results/full-scale) holds this run's checkpoints, marks, samples, shard times and verification summary. After `gunzip samples.jsonl.gz`, `epochlog report` renders its page. [Another entry](full-scale-run.md) has every attempt.
