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
