# One exchange for each worker and checkpoint

## Problem

At full size, a 100 ms interval saturated a one-core leader at 4.3 checkpoints a second. The process used 26% of the machine, and the
kernel, the tunnel and steal 73%: such a machine pays 0.2 to 0.3 ms for a round trip ([study](../measurements/leader-collapse.md)). A worker made five round
trips for each checkpoint: its report, its writer's poll, a poll and a report for each sink, and its share of heartbeats.

## Options

| Option | Verdict |
|---|---|
| One new request with fields for each concern | Not built. Every handler and every later feature would have to know of it. |
| Delay writes in the transport, so that calls share packets | Not built. It needs no new message, but the transport would need a priority for each call and reply, and a failover would still resend each call singly. |
| The leader pushes epochs to subscribed sink tasks | Not built. It needs flow control for slow sinks, which a poll has for free. |
| An envelope around the existing requests | Chosen: `ExchangeClient` and `ExchangeServer`. Handlers and callers are unchanged. |

## Design

- **A reply answers any call of the session,** not those of its own request. The leader holds up to two exchanges and answers the older, so one is always left for
  an assignment or an urgent barrier, and the worker need not send another after the commit.
- **The worker decides what may wait** (`CallDelayPolicy`). It knows the next barrier from its writer's poll. A sink's poll waits only if this worker's report
  of the next epoch has not left, because that epoch cannot be committed earlier; so freshness is unchanged. Nothing waits once the report is 50 ms late.
- **Only small, periodic calls travel in it.** A catch-up's polls, staged rows and the catalog keep the reader's own connection, so no barrier waits behind them.
- **One rule covers every loss.** A second attempt of an exchange, or a leader that lacks the session or an exchange of it, starts a new session with all open calls.
  A failover therefore takes one message from each worker. The planted fault `drop-calls-of-lost-exchange` omits those calls.
- **A barrier's delay is corrected by the age of its answer,** which replaces announcing barriers to a few writers at a time. Synchronizing clocks was the alternative: a
  lower bound of the offset never corrects a worker that is always last, and an upper bound ends segments early and flatters the latency.
- **Up to a 250 ms interval, the commit's reply announces the next barrier.** The cost is that an urgent barrier waits for it.

It replaced `BarrierWindow`, the held report replies, the deferred tick, and the switch that changed barriers, entries and credit from 62 jobs on.

## Measurements

Light nodes: 120 workers, 110 blob nodes, 320 sink tasks, 100 ms. Each row is **one run** on a busy machine, with one core for each coordinator. Every version kept 10 checkpoints a second, because
loopback messages are cheap. A light worker has one connection where a real one has three, so 0.5.0's calls share some packets.

| Version | TCP segments a second, in and out | KB/s in and out | Leader's cores | Checkpoint p50 / p99, ms |
|---|---|---|---|---|
| 0.5.0 | 5,482 + 4,262 | 2,793 + 2,952 | 0.59 | 15 / 57 |
| The envelope, with barriers still announced gradually | 3,530 + 3,536 | 2,752 + 2,866 | 0.61 | 16 / 211 |
| The barrier in the commit's reply (two runs; the second with a profiler) | 1,562 + 1,566 | 2,627 + 2,734 | 0.50, 0.45 | 19 / 51, 17 / 61 |
| Blobs indexed by vnode, no trial plans, with a profiler | 1,562 + 1,562 | 2,645 + 2,750 | 0.49 | 18 / 52 |
| `38600a44`, **not pinned**, so only its traffic compares | 1,584 + 1,587 | 1,827 + 2,834 | 0.42 | 10 / 18 |

So a checkpoint takes 157 round trips, against a floor of 122. Fewer sink reports cut the inbound bytes. The index showed no gain at this size. The median checkpoint is 2 to 4 ms slower, presumably
because the leader now parses the sinks' calls between the reports. Alternating repeats were not run.

**1,000 workers at 250 ms missed** on one core, before the last fix below: 0.97 cores, 9,464 requests a second, and a median checkpoint of 321 ms. It was not measured again.

Six real workers with one sink at 100 ms, one run each on shared cores: a worker sent the leader 48.7 requests a second with 0.5.0, and sends 13.6. Its bytes stayed at
20 KB/s. The checkpoint's median was 12 and 13 ms, and the p99 of freshness 139 and 133 ms.

## What failed

- **The first version still took 2.8 exchanges a checkpoint.** The old gradual announcement answered each writer's poll a few milliseconds after its sinks' polls.
- **Overload multiplied the exchanges.** With 1,000 workers the barrier was already due when it arrived, so the report left before the sink's poll, and answers
  that waited 150 ms for the commit left by themselves: three exchanges a checkpoint. The next poll is now sent before the epoch is read, and an answer waits as long as a heartbeat.
- **A new leader declared healthy workers failed** in 2 of 36 seeds of `sparse-job`. It assumed that all workers find it within 200 ms of each other. Each starts to search
  500 ms after its last answer, and those answers no longer fall into one tick. The bound is now those 500 ms.

## What remains

- **Blob nodes send 220 of the leader's 1,560 requests a second.** Holding each reply for 450 ms would halve that, and would not slow a failover. Not built: the reach survey lasts 750 ms,
  a heartbeat is overdue after 700 ms, and a node is down after 1.5 s, so all three would have to grow, for 7% of the messages.
- **Raft and the members' reports** are most of the last 140. Truncations and completions already share at most four entries a second. In the checkpoint's entry they would delay it.
- **`CommitCheckpoint`** could omit each vnode's first sequence, about a third of its bytes. Not built: the state machine's check of those sequences is what stops a wrong leader.
