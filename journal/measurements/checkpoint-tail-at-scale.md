# The tail of checkpoints on many machines

The problem: the first [full-scale run](full-scale-run.md) had a p99 of 156 to 408 ms against 100, a leader failover of 4.1 s
against 3, and checkpoints of 8.7 s at saturation. With 120 writers, the p99 of checkpoints is about the p99.99 of one writer.

A throwaway patch logged each step of each writer, every replica's acknowledgement, and how late a thread woke from a sleep of
20 ms. All machines had one core, apart from the coordinators. **Each variant ran once, and runs were not interleaved.**

## 16 workers and 15 blob nodes, 267,000 rows/s

| Variant | Checkpoint p50 / max, ms | One writer's report, p99.9, ms | Checkpoints |
|---|---|---|---|
| `8764103` | 38 / 115 | 83 | 94 |
| `74deec8`, with ZGC and thread priorities | 42 / 64 | 31 | 108 |

| Seen | Change |
|---|---|
| The two slowest checkpoints were pauses of the serial collector on a worker, which took 35 to 74 ms. The earlier count had dismissed collections, because they are rare once the heap has aged. | ZGC. With half of the workers on each collector, those on the serial one stalled for up to 108 ms and the others for up to 38. |
| Five of the seven switches came within 1.2 s of the 30th second, when all writers rotated at once, some of them at the barrier. | The first rotation has a random age, and each happens 100 ms after a cut. |
| A switch came 87 ms after the other replicas had answered. | The minimum delay is 19 ms while an index is in flight. |
| Lanes and the compiler share the writer's core. | Lower thread priorities. Their gain was not measured. |

**Wrong guess:** that `SO_RCVLOWAT` or the initial receive buffer stalls a connection's first append. A third of the blob nodes ran without the first and a third
with a buffer of 2 MiB. The slowest first appends took 102 ms by default, and 242 and 263 ms with the changes.

## 120 workers and 110 blob nodes, 2M rows/s

| Variant | Checkpoint p50 / p99 / max, ms | Checkpoints | After a leader kill, ms | Switches in the 5 s after it |
|---|---|---|---|---|
| `74deec8` | 54 / 371 / 426 | 106 | 1,649, 2,071, 2,769 | 84, 77, 88 |
| `a612908`, which includes the coordinator's longer polls | 48 / 109 / 138 | 155 | 860, 1,540, 1,498 | 0, 2, 1 |

In the first row the five slowest checkpoints were chains of switches. The writer left a replica that was 25 ms late, the standby's first append
took over 200 ms, and the writer switched again. The shorter delay alone therefore did not help.

| Appends over 200 KiB, p99 in ms | Before | With the warm-up |
|---|---|---|
| The first on a connection | 241 | 58 |
| The second | 99 | 41 |
| Later ones | 33 | 33 |

A Python script without epochlog showed the same: 33 of 264 first transfers of 300 KB between two machines took 214 to 261 ms, whatever the
receive buffer, and none of the 528 later ones took over 50 ms. That looks like one retransmission timeout in this network's tunnels. With 15 blob nodes
every connection is soon warm, which is why small runs never showed it. It also explains the earlier "open question": runs of a few minutes have more cold
connections than a long one. That last point is an inference; the old commits were not run again.

The three changes of `a612908` were measured only together:

- A connection carries 384 KiB of padding when its standby is allocated, and a writer leaves a slow replica only for a warm standby.
- A new generation asks for its predecessor's replica sets. Before, the first checkpoint after a failover opened up to 12 connections for each writer, and
  took 1.0 to 1.4 s from its barrier. Now it takes 0.3 to 0.4 s.
- The hedge delay starts at 150 ms.

Connecting every writer to every blob node was not built: it needs a number of connections that grows with the square of the cluster.

## Saturation

At saturation the blob nodes are the limit, with 80 to 90% of their cores busy or stolen, mostly for the network. A barrier waits behind the writer's pending bytes.

| Variant | Machines | Checkpoint p50 / max, ms | Million rows/s | Switches |
|---|---|---|---|---|
| `8764103` | 30 | 2,308 / 4,605 | 3.83 | 265 |
| `74deec8`: rotate and do not resend while a late replica makes progress; aim at 100 ms above twice the shortest recent append | the same 30 | 675 / 2,150 | 3.81 | 32 |
| The same, at `a612908` | 100 | 2,871 / 4,410 | 12.0 | 250 |
| `ebd97b1`: aim at 100 ms above twice the disk time that blob nodes report | 100 others | 1,286 / 3,017 | 10.2 | 221 |
| No ceiling of 300 ms on the estimated lag (not committed) | the same 100 | 983 / 3,175 | 10.0 | 146 |
| Instead, a switch waits for two mean append latencies | the same 100 | 832 / 3,605 | 10.4 | 9 |

- The shortest recent append failed as a base: a queue that never drains raises it, and the target went back to its ceiling of 500 ms.
- I expected fewer switches to raise throughput by a fifth. They did not.
- The maxima of the last three rows all lie in a job's first 6 s. The limit grew while few writers had started, so `6fd2367` lets it grow only while it is in use.
  Its runs are in [performance at scale](generator-at-scale.md#saturation).
- The cost: at saturation a frozen blob node is left after up to 1.2 s, and not 300 ms. [Keepalives](failover-under-load.md) later removed that.

On one machine, `epochlog bench --rate max` on four shared cores gave 3.3M and 2.0M rows/s before these changes, and 2.0M, 1.9M, 1.7M and 1.9M after. The machine's load was
between 30 and 130, and two more runs of the old build timed out, so this neither shows nor rules out a loss from the smaller limit on pending bytes.
