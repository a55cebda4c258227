# The fraud pipeline at full size

## Questions

Only separate machines answer these:

1. Does the gate hold through leader changes with 120 workers on a real network?
2. How long do the features of 300 million cards take to catch up?

The rehearsal on one machine (12 nodes, 50,000 rows/s) passed, but left the sizing open. The test machines' traffic passes through tunnels that use their cores, so: does one broker of 8 cores carry a sixth of the load, and does a one-core worker carry 16,700 Kafka rows a second? A pilot with 15% of the load and the same load for each machine answers that first: 18 workers, 12 PostgreSQL and 3 Valkey shards, 9 blob nodes, 8 producers and one broker.

## Attempts

### Pilot

`829ae992`, 55 machines, 300,000 rows/s, 11 core-hours. Its rows were not verified.

| Machine | Busy |
|---|---|
| Worker | 25 to 32% |
| PostgreSQL shard | 27 and 36% |
| Valkey shard | 17% |
| Producer of 37,500 rows/s | 25 and 38% |
| Broker | 2.7 of 8 cores, and 2.9 at a 100 ms interval |

Checkpoints had a p50 of 39 ms and a p99 of 116 ms. At 100 ms, Valkey's freshness had a p99 of 403 ms over 15 s. One worker was excluded three times for stolen processor time. So the full run got brokers of 6 cores and 40 producers, in place of 8 and 50. Nine blob nodes guaranteed the job 17.0 GiB, so 99 would barely hold 20 minutes, and the run got 111.

### Upgrade

From `8f9e56d6` to `496c10ae`, with a generator job at 2 million rows/s.

I started the machines although `prepare-deployment` had just failed: it lost its defaults in a here-document, and the rehearsal had always set them. That wasted about 60 core-hours.

**One checkpoint took 9,635 ms, so this attempt missed the gate.** The script restarted the coordinators in the order of their ids, and not the leader last as the manual says:

1. coordinator-0 led, stopped, and returned as the new release (1,312 ms). It needed 16 s to catch up, while 231 nodes connected to its cold JVM, and then reported that it was ready.
2. coordinator-1, now the leader, stopped 1.3 s later, and passed the leadership to coordinator-2, of the old release. The only follower had just begun its warm-up.
3. After 3 s coordinator-2 gave up, with "it reaches 0 workers, and coordinator-0 reaches 98". I did not establish why it counted none.
4. The cold coordinator-0 took over. It excluded 25 workers whose reports it had not yet read, and rolled back once more.

Since `f79d9990`, `/readyz` waits for the warm-up, and the script restarts the leader last.
That has not been repeated.

The restarts of the 111 blob nodes and 120 workers took about 25 minutes, and their longest checkpoint 684 ms. The platform then took back a blob node and a PostgreSQL shard. `cluster finalize-upgrade` named the blob node, and passed after `node remove`, with the job already paused. The job had saved 3,468,353,497 rows, and the digests of the 79 remaining shards were right.

### The pipeline, first attempt

A new cluster of `d70056d1` on the same machines, with 6 brokers, 40 producers and 20 Valkey shards. Ingest ran at 2 million rows/s from the start. One producer's machine was too slow and was replaced, which delayed its rows by up to 59 s.

**The PostgreSQL sink could not start on 80 shards.** Before its first row, each of 240 sink tasks reads every shard once for other writers, and visits it four times for the shard lists, each time on a new connection. A first claim had 15 s and most retries 3 s, and each began anew. The pilot's 12 shards had hidden that.

| Change | Result |
|---|---|
| None | No shard had a row after 6 minutes. One shard's machine was missing for the first four. |
| `5c48766d`: the shard list check resumes at a retry | 38 of 80 shards after 29 minutes. I had fixed the check in my first stack trace, and overlooked the other. |
| `2b040cbe`: 3 s of timeout for each shard, and tasks start at different shards | All shards within 2 minutes of the workers' restart |

The connections still grow with the square of the shard count, and no test covers it.

So 42 shards had an unplanned outage of 35 minutes. Their 2.2 billion rows were delivered within 150 s of a kill of all 120 workers, with the claims included and ingest continuing.

The faults then ran once each, with PostgreSQL up and 12 to 55 s between the last five. The coordinators and blob nodes were still `d70056d1`.

| Fault | Longest checkpoint, ms |
|---|---|
| None: 217 checkpoints, p50 68 and p99 215 | 228 |
| The leader's zone cut off for 60 s | 2,085 |
| A worker's power loss | 813 |
| A worker frozen for 10 s | 823 |
| The leader killed | 1,399 |
| The leader frozen for 10 s | 1,557 |
| 16 busy loops on the leader's core for 20 s | below 450 |

One more checkpoint took 1,138 ms, between the kill and the freeze.

**Every key that could be checked was right:** all 80 PostgreSQL shards for 5,368,182,008 rows, and 19 of the 20 Valkey shards.

**The save delay missed the gate.** It reached 12.7 s without a planned fault, and 8.7 s after the zone's return. From the end of the worker's freeze it grew steadily, to 75 s within two minutes, while checkpoints completed. That fits one producer or one worker at 40% of its rate. I did not fetch the producers' logs, so the cause is unknown. The next attempt must record each producer's and each partition's lag.

No time was left for the planned outages, the rescale, the delayed leader, the leader that is cut off alone, the 100 ms phase or the bare client's reference. The platform took back eight machines in 105 minutes: three blob nodes, a worker, two PostgreSQL shards and two Valkey shards, the second after its check. A lost shard makes `control drain` wait forever, which cost another 5 minutes. All attempts took 670 core-hours.

Also seen, and not yet examined:

- The writers had 197 generations in 39 minutes. The events that I read were exclusions and returns of workers with stolen processor time, at reports as short as 56 ms. Each restarts every writer.
- With one of 20 Valkey shards down, a backlog of 4.3 GiB kept 190 GiB on disk, 30 to 60 s after the catch-up, which is still within the retention.
