# Followers relay the periodic requests

## Problem

At full size and a 100 ms interval, the one-core leader's machine was never idle at 4.1 checkpoints a second: the process had 37%, the tunnel and the kernel 38%, and 25% was stolen.
It handled 5,500 TCP segments a second. A held request costs four, because each direction draws a delayed acknowledgement. Workers sent 1,136 requests a second, and blob nodes 187.

## The limit

A bare echo server on such a machine is 49 to 60% idle at 1,200 requests a second, with only 5% in its process. So a round trip costs 0.35 to 0.4 ms, whatever its size.
One exchange for each worker and checkpoint, with the blob nodes' heartbeats, is 1,420 a second, or 500 to 570 ms of the 700 that leave 30% idle. The leader's own work needs
more than the rest, so fewer exchanges could not be enough.

## Options

| Option | Verdict |
|---|---|
| Fewer heartbeats of blob nodes | Not built. It saves 7% of the messages, and three timeouts would have to grow. |
| Workers batch for each other | Not built. Workers are the machines that pause, and each pause would delay other workers' rows. |
| Followers answer the sink tasks' polls from their own state | Not built. The reports would still reach the leader, and fencing needs the leader's sessions. |
| A smaller `CommitCheckpoint`, fewer Raft entries | Not built. Serializing, checking and applying the command is about 8% of the leader's process, and Raft's threads 7%. |
| **Followers forward requests unchanged, in batches** | Kept. Sessions, handlers and every check stay on the leader, and a relay has no state that matters. |

## Design

- **A batch is an exchange** whose calls are other nodes' requests, so `ExchangeServer` serves both. Batches are at least 8 ms apart, and a blob node's heartbeat waits up to 30 ms for one.
- **The leader names each node's relay** in its replies, from 500 expected exchanges a second for each of its cores. [Earlier relays](barrier-fan-out.md#relays) added about 10 ms for a leader with eight cores, which was not short of time. The share of a follower that is down or degraded goes directly.
- **A node uses a relay after a probe has come back through it,** and leaves it at any failure, or when a request is unconfirmed for 400 ms plus the leader's reported delay. It then repeats its calls directly.
- **A silent relay excuses its workers** for that time, so a frozen follower causes no verdict. The planted fault `wait-for-silent-relay` keeps the relay.

## Measured

Each figure is one run. The cluster had 120 one-core workers, 2M rows a second and a 100 ms interval.

| Cluster | Checkpoints a second | Leader's machine idle | Checkpoint p50, ms | Valkey's freshness p50 / p99, ms |
|---|---|---|---|---|
| `b4055fdf`, with or without `max_barrier_wait` | 4.1 | 0% | | |
| `d8ebc478`, aligned | 9.9 | 16%, and 30% in one sample | 184 | 383 / 1,397 |
| `max_barrier_wait: 30ms` | 10.0 | 23% | 166 | 181 / 630 |
| The same with pausing workers and slow disks | 10.0 | 28% | 176 | 183 / 492; p99.9 of the worst 10 s, without exempt rows, 719 |
| After a kill, under a successor with both compilers | 8.9 | 0% | 602 | 864 / 2,217 |

`d8ebc478` has [planned barriers](planned-barriers.md) too. It precedes the shorter queue, the writers' clock correction and the fix below.

Light nodes on a busy machine, with reports delayed by 0 to 150 ms and one core for each coordinator: the leader has 850 to 940 segments a second and uses 500 to 600 ms/s,
and each follower has 3,000 to 3,700 and uses 280 to 360. A frozen follower made one checkpoint take 583 ms, and a killed one 224, against a median of 170. Neither caused a verdict.

| Leader's JVM | ms/s |
|---|---|
| The first compiler, ZGC | 596 |
| The first compiler, the serial collector | 519 |
| Both compilers after 90 s, ZGC | 491 |

Equal runs differed by a fifth, so neither was adopted. With both compilers, the cluster's failover took 4.7 s.

At a 1 s interval this cluster has no relays. `401d360b` under a quota of 30%, with a warm-up of 15 s, took 1,437 and 1,570 ms after a kill, and 1,574 and 1,524 ms after a freeze, with no false verdict.
**That misses 1.5 s,** and is slower than [`38600a44`](leader-overload.md#results). The steady leader used 170 to 201 ms/s, against 146 to 176. The builds were not run alternately, and the cause is not known.

**1,000 light workers at 250 ms got no checkpoint within 90 s** on one-core coordinators. The first leader passed its leadership on, and the second kept replacing writers that had stopped polling.
The 1,110 light nodes shared three cores, so the load itself may have been starved. That was not separated from the leader's share.

## What failed

- **The relays did not return after a kill.** The saturated successor answered too late for the timeouts of 400 ms, so nodes called it directly and kept it saturated, and waited up to a minute before the next probe.
  That explanation fits the code, and was not reproduced locally. The leader now reports its delay, and probes take and wait at most 4 s. With a quota of 45%, the light leader's segments fell from 1,389 to 750 a second.
- **Any reply restarted the timeout at first.** With a cut only from the follower to the leader, older replies kept the relay for 790 ms. A reply now confirms the requests that it has seen.
- **Wrong guess: that the process would shrink with the messages.** Writing to sockets fell from 17 to 6% of it, but its work for each checkpoint now runs 2.4 times as often.

## What remains

The profile is flat: reports 11%, the log's polls 11%, replies 9%, ticks 7%, parsing 7%, and the first compiler's call stubs 9%. Workers still send 180 requests a second directly; their kinds were not counted.
While one of three coordinators is down, the leader takes half of the exchanges itself.
