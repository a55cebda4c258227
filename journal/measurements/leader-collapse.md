# Why a one-core leader collapses after a failover

Marks: **[M]** measured locally, **[L]** from the run's logs, **[C]** from the code, **[I]** inference.

This follows the [full-size run of 0.5.0](time-table-0.5.0.md).

## Root cause

1. **The successor runs cold code.** HotSpot unloads compiled methods that have not run for some major collections, so the follower's single warm-up expires. Within eleven minutes, one follower's code cache fell from 28.7 to 11.1 MB [M]. The run's successors had followed for 14 and 20 minutes, and the final leaders compiled for 17 and 14 CPU seconds [L]. Their code caches were not logged, so unloading there is [I].
2. **The protocol makes slowness self-sustaining.** Replies arrive after their attempts expire and are discarded. The leader counts its own latency as the nodes' silence, and each reaction adds work [C].

## Timeline [L]

| Seconds after the first kill | Event |
|---|---|
| 1.0 | Leader elected; all nodes are up by 4 |
| 4.8 | 118 of 120 workers have had no heartbeat answered |
| 3, 7 | Bursts of 9 and 17 MB, consistent with assignments sent two and four times [I] |
| 19 | 48 workers declared down; first recovery |
| 25 | The leader "reaches 72 workers" and resigns to the other cold member |
| 44 to 47 | 8 more down. That leader resigns, and is re-elected. |
| 53 | The checkpoint of 24.6 s completes |
| 76 | Ninth writer generation |

After the second kill, 113 workers had no answer for 5 s. The leader resigned at 15 s and was re-elected. At 20 s, replicas that "cannot be confirmed" forced a recovery (11.7 s). No worker was declared down.

The saturated core went to the event loop (310 ms/s, against 178 for a warm leader), compilers (220), kernel and tunnel (230) and steal (160). Inbound traffic **fell**, from 700 to 420 KB/s.

## Feedback loops [C]

| Loop | Mechanism |
|---|---|
| Retries | Attempts expire after 1 s, then 2 s. The leader still answers each, and the client drops the reply. |
| Assignments | Their ids include the term, so all are resent with the sinks' options: 2.7 MB a round [M]. Each waits for a majority confirmation through the same loop. |
| False silence | The next heartbeat waits for a reply or the 2 s timeout, and the worker timeout is 1.2 s. The mass-loss guard needs over half of the workers; 48 is 40%. |
| Reconnects | 4.5 s of silence closes a connection, which costs a TLS handshake. 66 nodes logged that after the first kill [L]. |
| Resignation | Nodes probe followers after 500 ms: about 1,900 probes a second [M]. `checkReach` ignores `loop_delayed`, so an overloaded leader appears partitioned. |
| Inventories | A gap in heartbeat numbers requests a full inventory. `ExtentVerifier` waits only 2 s. |
| Recoveries | Each resends assignments and allocates blobs. Exclusions add probes and a rescale on return. |
| Sink tasks | `TakeoverGate` opens after 2 s regardless. |

Status calls take 6% of the steady loop's Java samples. Repairs surged only from 50 s on [L].

**No loop is new since `d70056d1`.** `CoordinatorClient`, `LeaderProber`, `AssignmentPager`, `AnswerGuard`, `TakeoverGate` and `ExtentVerifier` are unchanged. The 1.4 s kill followed a partition of the leader's zone, so its successor may have led shortly before [I]. That commit was not measured here.

## Reproduction [M]

`measure-leader-kill` runs three real coordinators under CPU quotas, with 120 light workers, 110 light blob nodes and 320 sink tasks. By default it accelerates the unloading with six collections on each follower.

| Quota | Successor's code | Longest checkpoint, s | Workers down |
|---|---|---|---|
| 30% | Aged ten minutes, default JVM options | 19.5 | 1 |
| 30% | **Accelerated unloading (default)** | 31.1, 19.4, 23.4 | 7, 0, 0 |
| 30% | Same, with `-XX:-UseCodeCacheFlushing` | 5.4, 4.8, 3.1 | 0 |
| 50% | Fresh warm-up (**control**: `AGING_GC_COUNT=0`) | 2.1, 0.9 | 0 |
| 25 to 30% | Fresh warm-up | 2.2, 3.1, 5.1, 5.5, 8.1 | 0 |
| 20% | Fresh warm-up | 10.4, 16.2, 6.3, 9.3, 7.6 | 0 |
| 20% | Has led before | 3.6, 4.5 | 0 |
| 20% | Fresh; C1 only | 3.6, 4.0 | 0 |
| 20% | Fresh; no attempt timeout | 5.0, 4.9 | 0 |

Before the aged run's kill, the leader used 134 ms/s with a median checkpoint of 28 ms. In the short runs at up to 30%, it was still compiling and used most of its quota.

In the successor's first 10 s, the interpreter took 47% of the loop after unloading, and 7% with a fresh warm-up. The compilers took about 30% of the quota.

Samples are few, and two clusters shared six cores. The quota ends 15 s (accelerated runs) to 25 s after the kill. Light nodes have no claims, shards or tunnel.

## A design that cannot collapse [I]

Disable the unloading first; it is one line in `coordinator.options`. Alone it still missed 3 s. Removing the loops takes these invariants:

1. **No verdict from the leader's own latency.** Workers send heartbeats on a timer, without awaiting replies. Silence counts only up to the last time at which the leader had drained every socket. The same clock governs report deadlines, replica confirmation and reach. An overloaded leader never resigns for reach.
2. **One outstanding request for each caller and kind.** No resend on a live connection; a newer request replaces a queued one, and late replies count. The queue is then bounded by the node count, and every pass makes progress.
3. **Priorities.** Raft and heartbeats come first, then reports, then sink tasks, then status and sweeps, each with a time budget.
4. **A takeover sends only differences.** Assignment ids are content hashes. Specifications are sent once, by digest. One confirmation serves the term's first answers. Followers announce the leader instead of being probed.
5. **Followers stay warm.** They repeat the warm-up, through real TLS sockets and with the real metadata.

## The floor

| | Needed [I] | Taken [L] |
|---|---|---|
| Checkpoint, exchanges | 122: one for each worker, two for Raft | 480 to 720 [C]; 1,300 a second in all |
| Bytes | About 0.35 MB | 1.9 MB a second |
| Core time | 22 to 37 ms | 108 ms at the margin, with steal |
| Failover, exchanges | About 360: one for each node, 120 reports, Raft | Not logged |
| Bytes | Under 0.5 MB | 143 and 64 MB, with ordinary traffic |
| CPU time | About 0.1 s | 44 and 15 s in the process |

The estimates use 0.18 to 0.3 ms of the machine for each exchange, derived from the run.

**A 100 ms interval** now needs about 1.6 cores: 635 ms/s plus nine times 108 ms. The process took only 26% in that phase; kernel, tunnel and steal took 73% [L]. So the message count must fall. Use one exchange for each worker and checkpoint: the request carries the report, heartbeat and truncations, and the reply after the commit carries the next barrier's time, credit and the epoch's locations. Make the sweeps incremental; ticks are a third of the loop's Java samples. That gives an estimated 45 to 60% of the core. The last report's median of 66 to 80 ms would still leave little margin while only one checkpoint may be open.
