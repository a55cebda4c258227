# A slow replica

A checkpoint needs three fsynced copies of every writer's last append, so one slow or frozen blob node can delay it. Three candidates were built.

| Candidate | Commit | How it works |
|---|---|---|
| **Fan-out, with a switch to a standby blob** (kept) | | The writer sends to three replicas. If one lags the others by the hedge delay, it resends to a standby blob. See [write-path.md](write-path.md). |
| Write four, wait for three | 137df57, removed in 1822626 | A blob has four replicas, and any three acknowledgements make an append durable. |
| Chain | ab93d66, removed in a34ab7a | The writer sends one copy. Each node forwards it before its own fsync, and answers when the rest of the chain has. |

The two trials are prototypes behind a system property. They pass the benchmark's row check, and were not run in the simulator.

## Healthy cluster

An otherwise idle 32-core virtual machine, TLS, 5 blob nodes on one disk, 400 actors, 2M rows/s, 15 checkpoints. **One run each.** The fan-out run was the machine's first, and its steps that involve no blob node were slow too. The last row is therefore a better reference for latency.

| | Checkpoint p50 / max, ms | From the cut until it is durable, median ms | Blob nodes / workers, CPU s |
|---|---|---|---|
| Fan-out | 34 / 45 | 6.3 | 20 / 36 |
| Write four | 17 / 30 | 4.0 | 20 / 32 |
| Chain | 21 / 34 | 7.1 | 22 / 28 |
| Fan-out, three longer runs with 4 blob nodes | 21 / 25 in the one that passed the gate | 4.2 to 4.7 | |

## A frozen node

A loaded machine, plaintext, 5 blob nodes, one worker, 200k rows/s. Twice in each run, the node with the most recently written blob got SIGSTOP for 2 s. The freezes were not aligned with barriers, so these are not worst cases. Two alternating runs.

| | Longest checkpoint, ms | p50, ms |
|---|---|---|
| Fan-out with a switch | 20, 72 | 13, 12 |
| Write four | 24, 213 | 13, 14 |
| Chain | 695, 1,096 | 19, 18 |

## Decision

- Writing four saves well under a millisecond when nothing is wrong, and did no better with a frozen node. I had expected it to hide the freeze completely, and did not find the cause of its 213 ms. It costs a third more disk and network at all times: 720 GB and not 540 GB for the 20-minute backlog. The switch already meets the bound of 500 ms, so that price buys nothing that is required. A complete version would also have to bound the bytes queued for the lagging replica, and track which three replicas cover each length.
- A chain moves CPU time from workers to blob nodes and adds about 2.5 ms. Its writer sees one acknowledgement and cannot tell which node is slow, so it waits for the coordinator's failure detection. It would pay where a worker's link is the limit, since it sends one copy and not three. That case was not measured.

All nodes shared one disk, so these runs say little about independent slow disks, where writing four should gain most.

## A node that stays slow

The switch handled a node that fails. One that stayed slow was avoided for 10 s by each writer that had met it, and was then the least loaded choice. Nothing named it. The lag estimate also adapted to a replica that was always 15 ms late, so every checkpoint waited for it.

The rules are now one class without I/O, `SlowReplicaPolicy`, which a process keeps across jobs and generations.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What excludes a node | Failed probes from two processes, after writers have left it | Complaints alone: a node with many writers is slow until they leave, and a slow writer blames everyone |
| Who probes | Three processes with writers | The leader, whose links are not the writers'. Every writer, which makes 120 probe one throttled node. |
| The probe | Eight sequential fsynced writes of 128 KiB, beside two peers | One of 1 MiB: an append would wait behind it, and it rarely meets a lost packet |
| A node that only writers reach | They relay its status | Relaying heartbeats and their replies: a worker could then order deletions |

`fault-test degraded --targets blob`, with six blob nodes, 30 s for each fault, at a load average of 25 to 40. **One run each, not interleaved.** The healthy maximum was 132 ms in the first run and 60 ms in the second.

| Fault | Before: longest / settled p99, ms | After | Excluded after about |
|---|---|---|---|
| 15 Mbit/s | 156 / 156 | 145 / 66 | 4 s |
| 400 ms of delay | 83 / 66 | 284 / 284 | 4 s |
| A tenth retransmitted | 65 / 58 | 188 / 44 | 5 s |
| Runs 5% of the time | 123 / 123 | 69 / 44 | 4 s |
| Down 3 s in 8 | 74 / 66 | 136 / 136 | 11 s |
| 500 ms for an fsync | 102 / 102 | 113 / 32 | 4 s |
| Cannot send to workers | 82 / 57 | 391 / 211 | 4 s |
| Cannot receive from workers | not run | 84 / 41 | 4 s |
| Cannot send to coordinators | | 83 / 79 | stays in use |
| Cannot receive from coordinators | not run | 538 / 216 | stays in use |

These runs show no gain in latency: the old switch already coped with such coarse faults, and the machine's noise exceeds the difference. Four rows miss twice the healthy figure. In three of them the node was excluded within 11 s and no writer switched afterwards, and in the last, healthy nodes were silent, so I attribute them to the machine. The gain is that the node is named, gets no blobs while it is slow, and returns 8 to 31 s after its repair. No healthy node was excluded.

**Wrong guesses about a slow writer.** It first blamed itself once three nodes had been slow within a minute. On 120 healthy one-core workers each leaves about one node a minute, so that would often stop useful switches; the window is now 20 s. It also still switched after 300 ms of lag. With a tenth of its packets lost, two retransmissions in a row exceed that, and a simulated writer opened up to 12 blobs a minute. With 900 ms it opens at most 7.

With four blob nodes, `fault-test failover` gave at most 141 ms in four kills and 151 ms in four freezes. No node was excluded in 30 s with 500 ms for every fsync on every disk, nor in four minutes with the whole cluster saturated on three cores. With one lossy worker, only that worker was.

Two simulated seeds with every disk slow did exclude a node: its probes queued behind each other and behind appends, while its peers were idle. A probe no longer counts against a suspected node when its peers need over 100 ms for each write.

## At a 100 ms interval

The rules above were tuned to one checkpoint a second, and to a bound of 500 ms. A row that must reach its sink within 250 ms showed two gaps:

- **A tail read waited 500 ms for a paused node,** because only a failed probe sent it elsewhere. `HedgePolicy` now sends a tail read of up to 1 MiB to the next replica after 10 ms, or after the usual latency plus four deviations. Later reads avoid that node for 5 s. Hedges are limited to a tenth of the reads.
- **Ordinary stalls looked like a common cause.** Ten times as many appends meet ten times as many stalls, so three nodes within 20 s were the rule, and the writer then waited 300 ms for a silent node and 900 ms for a slow disk. The window and its expiry are now a tenth as long while a writer's segments are under 150 ms apart. They first shrank in proportion to any interval below 1 s, which the runs below used. A lossy writer then opened more than its 7 blobs a minute in 7 of 120 simulated seeds, and still in 2 when lags of three nodes extended the common cause. Now 1 of 400 does: seed 1632 of `blob-node-fault`, with 11 blobs, whose cause is not known.

`epochlog bench` with the generator, 20,000 rows/s, 3 workers, 9 blob nodes, PostgreSQL and two Valkey shards at a 100 ms interval, for 50 s on six cores of a machine with a load average of 25 to 56. The wait was unlimited, so every row paid for every writer. **One run each, not interleaved.** The longest checkpoint shows the write side's share, and the rest of the freshness is the read side's.

| Fault of a random blob node | Version | Longest checkpoint, ms | Valkey's freshness: p50, p99, p99.9 of the worst 10 s, ms |
|---|---|---|---|
| None | Before | 37 | 99, 157, 216 |
| | After | 29 | 95, 153, 234 |
| Paused for 300 to 800 ms every 2.5 s | Before | 324 | 107, 415, 873 |
| | After | 26 | 94, 151, 217 |
| Paused for 60 ms every 0.4 s; and 400 ms for each fsync, on another node every 3 s | Before | 1,210 | 351, 1,654, 1,905 |
| | After | 120 | 98, 187, 308 |

In the last run PostgreSQL's worst window had 522 ms; the cause was not found.

Two suspicions were wrong, by reading the code. The leader confirms a replica from its acknowledgement, and waits for a heartbeat only after a restart or damage. A sink task belongs to one shard and has its own threads and connection, and an epoch without a late group's segment is complete for it.

Preferring replicas with an open connection was not built: a hedge also covers a slow handshake, unless all three are new.
