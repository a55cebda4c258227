# A 100 ms interval on 120 workers: the leader's messages, and `max_barrier_wait`

## Questions

Loopback has no tunnel, and 32 cores hide the slowest of 120 machines. So one machine cannot answer these:

1. What does a bare request and reply cost a one-core machine, for 120 callers at 10 a second? That is the leader's limit.
2. Where does the leader's time go at a 100 ms interval, and how many packets does a checkpoint take?
3. What does `max_barrier_wait` gain at this size, with pausing workers and slow disks?

The warehouse is down throughout, so 10 empty shards replace its 80.

## Result, at `b4055fdf`

**The leader's machine is saturated, so `max_barrier_wait` gains nothing yet.** Each figure is one sample. The rows were not verified in this run.

| Phase | Checkpoints/s | Checkpoint p50; longest, ms | Valkey's freshness p50; p99, ms | Leader idle |
|---|---|---|---|---|
| Aligned | 3.8 | 481; 1,088 | 758; 1,630 | 0% |
| A wait of 30 ms | 4.0 | 784; 3,681 | 877; 1,901 | 0% |
| The same, 4 workers pause | 4.2 | 679; 2,282 | 703; 1,558 | 0% |
| The same, 2 disks at 50 operations a second instead | 4.1 | 651; 1,497 | 766; 1,669 | 0% |

The leader's process took 37 to 40% of its machine, the network's tunnel and the kernel 36%, and 24% was stolen. Even the first report came 55 ms after its barrier. Status requests waited for up to 7.9 s.

| Peer of the leader | Data segments a second, each way | Bare acknowledgements, in and out |
|---|---|---|
| 120 workers | 1,130, or 2.3 for each worker and checkpoint | 530 and 990 |
| 111 blob nodes | 185 | 185 each |
| 2 followers | 86 | 0 and 60 |

No step of the leader's loop took over 13% of its process: writes to sockets 13%, parsing 7%, encoding 6%, reports 8%, the tick 7%, locations for sink tasks 5%, and the first-tier compiler's dispatch stubs 8%.

**The limit.** A Python echo server without TLS, on such a machine, with 120 callers and prompt replies, for 6 s each:

| Requests a second | Bytes | Idle | Process |
|---|---|---|---|
| 1,200, in bursts of 20 ms | 500 | 56% | 5% |
| 1,200, evenly | 500 | 49% | 6% |
| 1,200, in bursts | 4,000 | 60% | 5% |
| 2,400, in bursts | 500 | 26% | 8% |

So an exchange costs 0.3 to 0.4 ms whatever its size. One for each worker and checkpoint takes nearly half of the machine before any work, and the leader already receives that many. Ten checkpoints a second need fewer callers at the leader.

**Slow disks** were excluded after about 6 and 8 s. Three blob nodes without an injected fault were excluded too, two of them repeatedly.

**Workers** took 7,600 to 7,900 ns a row at 100 ms, and 6,500 at 1 s. Two of them sent the brokers about 70 TCP segments a second each at 1 s, against 430 under 0.5.0.

## Wrong guess

"The slowest writer sets the pace", from the [previous run](time-table-writer-groups.md). Its leader seemed 10% idle, and the late reports were mostly the leader's own queue.

## With planned barriers and relays, at `d8ebc478`

The question was whether these two changes reach 10 checkpoints a second on real machines, and what remains of the latency. The setup is the same, on other machines. All 20 Valkey shards matched the input.

| Phase | Checkpoints/s | Checkpoint p50; longest, ms | Valkey's freshness p50; p99, ms | Leader idle; stolen |
|---|---|---|---|---|
| Aligned | 9.9 | 184; 893 | 383; 1,397 | 16%; 7% |
| A wait of 30 ms | 10.0 | 166; 1,090 | 181; 630 | 23%; 4% |
| The same, 4 workers pause and 2 disks are slow | 10.0 | 176; 972 | 183; 492 | 28%; 1% |
| 65 to 110 s after a kill of the leader | 8.9 | 602; 2,585 | 864; 2,217 | 0%; 23% |

- **The relays did not return after the change of leader.** The followers were 73 to 80% idle, and 1,360 data segments a second went straight to the saturated leader. Its status answers were up to 34 s apart. That successor had the optimizing compiler, and the failover's longest checkpoint was 4.7 s.
- **A segment is durable 2 ms after its barrier, and its report reaches the leader after 31 to 69 ms.** The rest is the relay's batch and the queues of two busy cores. Sink tasks' requests waited for another 11 to 81 ms.
- **The tail is the shards' own.** With the pauses, the rows that are not exempt had a p99.9 of 719 ms in the worst 10 s. Single commits took up to 3.4 s. A shard rewrites its append-only file about once a minute, for 4 s on its only core; that is the suspected cause.
- **Workers took 10,100 to 11,000 ns a row,** since they now end ten segments a second. The reader's loop is the largest part.

The leader's idle time includes the cost of the recorder's status requests, about 600 kB/s.
