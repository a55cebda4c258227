# Failover under load

Two problems. At what was taken for 80% of the peak rate, a frozen blob node cost 529 and 768 ms against a bound of 500. And `RollingRestartIT` once took
4,076 ms at the leader's stop on an overloaded machine.

All figures come from `fault-test failover` with TLS, on up to 10 cores of a machine whose one disk other work also used. `--offset-ms=-30` puts the fault
just before a barrier, which is the worst case. "Before" is `29180a6`.

## A frozen blob node

The peak on 10 cores was 4.0, 4.35 and 4.5M rows/s before, and 5.2, 5.0 and 3.8M in later runs. The disk is the limit, so the peak follows the other work.

**At 3.5M rows/s the miss did not reproduce**: 23, 24, 18, 155, 20 and 42 ms at spread offsets, and 196, 103, 104, 97, 112 and 123 ms at the worst one. A
throwaway patch logged every append, and showed the steps:

| Step | Time |
|---|---|
| The other two replicas acknowledge | up to one append latency: 5 to 240 ms |
| The hedge delay: two mean append latencies, or the lag estimate, plus 31 ns a byte | 98 to 282 ms |
| Allocation and connections | none; a warm standby was always ready |
| The resend of 5 to 20 MB | about one append latency |
| Sealing, and readers that wait for the frozen node | not on a checkpoint's path |

So a freeze costs up to four append latencies, and passes 500 ms once appends take about 120 ms. That is their latency at saturation, where **the miss does
reproduce** (below). The earlier runs were presumably saturated: every checkpoint in them took 280 to 390 ms, also after a node's return, against 20 to 40 here.
Nothing special happened at a resume; the longest checkpoint after it equals that of a run without faults. The earlier 744 ms is not explained.

**The cause** is that the writer saw only acknowledgements, so it could not tell a frozen replica from a saturated one.

| Option | Verdict |
|---|---|
| Cap the two latencies at 300 ms, as first guessed | Not built. It is the variant with [16 to 25 times the switches](checkpoint-tail-at-scale.md#saturation) on 100 machines. |
| The writer probes a late replica, as readers do | Not built. The probe waits behind megabytes in the socket's buffer, so a saturated link would look frozen. |
| **The server sends a keepalive every 20 ms** while a request with a payload is open | Kept. That direction of the connection is idle. A replica that is silent for 100 ms is left, whatever the append latency. The lag rule is unchanged, and still covers a stalled disk. |

At saturation, with the worst offset, alternating. Each freeze causes three switches, one for each worker.

| Setting | Build | Million rows/s | Longest checkpoint without a fault | With a freeze, ms | Further switches |
|---|---|---|---|---|---|
| 4 cores for all processes | before | 3.73, 2.97 | 342, 420 | 650, 463, 754, 451; 880, 693, 653, 661 | 0, 0 |
| | keepalives | 3.91, 2.44 | 352, 441 | 369, 320, 458, 424; 421, 439, 376, 542 | 5, 5 |
| One core for each worker and blob node; 400 Mbit/s into each blob node (`tc htb` in a network namespace) | before | 0.70, 0.69, 0.68 | 226, 257, 267 | 484, 553; 550, 567; 702, 552 | 0, 0, 0 |
| | keepalives | 0.70, 0.69, 0.63 | 201, 230, 644 | 403, 280; 474, 275; 622, 598 | 0, 1, 17 |

By mistake, four other clusters started on the same cores during the last of these runs. In the 4-core runs, tests ran on other cores and shared the disk; the
further switches all fell in a job's first seconds. No run had separate machines or an injected disk delay.

**The cost.** A node that gets no processor for 100 ms is frozen as far as a writer can tell. With ten JVMs and busy loops on two cores, a run had 25 to 55
switches where the old build had at most 4. Most came with the first acknowledgement after a stall of all three replicas. Two changes followed. The limit
now follows the lag estimate, which alone changed nothing there (31 and 32 switches). And a silent replica must also lag by half the limit. With ten JVMs on one
core, that build still had 16 to 22 switches against 3 to 6. The table above predates both changes.

**On separate machines that cost is large.** At saturation on 60 workers and 40 blob nodes with one core each, whose blob nodes lost 18% to the hypervisor, `c94a66b` made 888 such
switches in two runs of 70 s, where the earlier design made 9 in a run. The replicas lagged by 86, 150 and 263 ms at p10, p50 and p90. The rate stayed at 13.1M rows/s; the checkpoint
p50 was 604 to 626 ms against 464 to 614, and the maximum 1,274 to 2,071 against 1,456. That is one switch for each writer in 10 s, so the backoff, which decays in 2 s, rarely applies.
**This is open.** The next candidate is to back off for longer only when the node that was left answers again within a second. It is not built.

## A change of leader

Steps of a graceful stop, in ms after SIGTERM. The ranges are over three stops on 6 to 10 cores, without contention.

| Step | Before | Held probes, and the wait for a checkpoint | With the warm-up too |
|---|---|---|---|
| Until the transfer starts | 6-12 | 59-69 | 71-108 |
| Ratis's election and first commit | 132-280 | 159-237 | 211-214 |
| Until the last worker has polled | 178-197 | 148-173 | 14-35 |
| Until the generation is committed | about 100 | 71-113 | 63-76 |
| **Longest checkpoint** | **721, 604, 524** | **171, 54, 40** | **107, 141, 86** |

The first column ran at 3.5M rows/s and the others at 100,000, where the old build took 542 and 482 ms.

- **The leader waits for the end of a checkpoint**, and replicates its completion time, before it transfers. The handover then fits between two barriers. This is
  the whole gain in the longest checkpoint.
- **Followers hold probes.** Calls backed off for up to 100 ms at each of two or three hops, and probes visited one member every 75 ms. A client that loses the leader now probes
  all members at once, and the successor answers when it is elected. The old leader's hint was the alternative, but it does not exist after a kill. The new
  leader also acts on the last node's first request, and not on its next tick. Lanes still find the leader late, on purpose.
- **Wrong guess:** that the backoff was the long step. Removing it gained about 25 ms. The successor's loop was loading classes: 829 of them in one failover, with 291
  lambdas and protobuf's descriptors. That is processor time, which is why the step grew to 1.6 s under overload. Each member now runs the start of a term on private
  metadata, a second after its own start. A class data archive would cover Ratis too, but needs a training run at installation.

With ten JVMs and eight busy loops on two cores, the step from the election to the last worker's poll took 1,686, 673 and 429 ms before, and 142, 168 and 307 ms after.
The longest checkpoints of those two runs are not comparable (5,290, 2,317 and 1,830 before; 5,112, 3,923 and 4,584 after): the scheduler's autogroups gave the busy loops
very different shares, and a node's restart took more than twice as long in the second. With each loop in a session of its own, both builds lost their majority and
a JVM took minutes to start. With ten JVMs on one core, checkpoints took seconds without any fault.

A usable comparison is the whole cluster on two cores at 300,000 rows/s, with two clusters of each build at the same time on their own cores. Three stops each took
**1,952, 1,920, 1,013 and 2,102, 1,265, 1,306 ms before, and 697, 417, 240 and 1,309, 566, 454 ms after**. The runs had 0 and 1 blob switches before, and 9 and 6 after.

**Left:** Ratis's part is still cold code and four rounds of fsync. Under starvation it exceeds the election timeout, and the group elects again. After a kill, followers wait for
their election timeout, which Ratis checks only once in each period: 500 to 750 ms until a leader. An election on a closed connection would need both followers to agree, and would
not help with a frozen leader, which has the same bound.

## Result

`fault-test failover --rate 3500000` on 10 cores: 80% of the median of the six peaks above, and 92% of the last. Offsets spread over the interval, so most faults are over before
the next barrier. Every run's rows were exact. The longest checkpoints, in ms:

| Fault | Build | While the node is out | After its return |
|---|---|---|---|
| Blob node killed | `33f5c79` | 87, 38, **543**, 18, 18, 99, 31, 19, 134, 475 | up to 392 |
| Blob node frozen | `33f5c79` | 390, 372, 145, 67, 166, 86, 33, 14, 68, 109 | up to 227 |
| Blob node frozen, worst offset | `33f5c79` | 212, 185, 78, 116, 220 | up to 79 |
| Worker killed; frozen | `33f5c79` | 1,274, 513, 855; 325, 501, 864 | up to 456 |
| Leader killed; frozen | `33f5c79` | 778, 219, 681; 861, 249, 294 | up to 162 |
| Blob node killed | with the fix below | 80, 21, 52, 142, 155, 33, 131, 25, 88, 118 | up to 257 |
| Blob node frozen | with the fix below | 19, 17, 16, 15, 16, 23, 18, 22, 14, 73 | up to 251 |

**The 543 ms showed a second fault.** The writers had left the dead node. Then a live replica lagged by 80 to 120 ms, and they switched to a standby that avoided it. With four
nodes every such standby is on the dead one, which the coordinator lists only after 1.5 s. The appends were refused, and one writer went through three more blobs with a backoff between
the allocations. `8f71a8b` waits for a slow replica instead of switching to a node that failed in the last 2 s. The last two rows are `33f5c79` with that change. They had no refused
connection, but also a quieter disk: a checkpoint without a fault took up to 23 ms, against 383 in the first two rows. So the difference between the rows is not the gain of the fix.

## A regression check on 119 machines

One run of `b9abe6c` at half the width of the [full-scale run](../../docs/performance-at-scale.md), with the same ingest for each machine: 60 workers and 55 blob nodes with one core, three
coordinators with four, TLS, 200 actors and 1,000,000 rows/s. The only sink was the digest sink, whose PostgreSQL shared a 4-core machine with the recorder. The machines are virtual, and their speed
differs by up to a factor of 2. The old build did not run on them, so the comparison is across machines and widths.

**All 489,080,645 saved rows were verified** by `verify digests` in 60 parts, without a difference. Ingest was never throttled. **The healthy p99 misses 100 ms, and is worse than at full scale.**

| Phase | Seconds | p50, ms | p99 | Maximum | Over 100 ms | Blob switches | Of these, for a missing keepalive |
|---|---|---|---|---|---|---|---|
| Warm-up | 60 | 79 | 811 | 811 | 18 | 85 | 10 |
| Healthy | 240 | 50 | **245** | 357 | 24 | 135 | 1 |
| Healthy at full scale, `6fd2367` | 180 | 45 | 129 | 173 | 4 | not counted for this phase | |

Keepalives do not explain the tail: the other 134 switches came from the lag rule, and only 4 of the 24 slow checkpoints overlap any switch. **The tail has a period of 2 s.** Checkpoints in even seconds
had a median of 75 ms and include 23 of the 24; those in odd seconds had 41 ms. The full-scale run's healthy phase has no such pattern (46 and 44 ms). The hypervisor took a median of 0.2% from workers
and blob nodes, 16% from the worst worker, and up to 4% from a coordinator. The slow parity outlasted three changes of leader and four generations, so it follows the wall clock.

**The machines have that period without epochlog.** On 4 machines of a new cluster of 114, a spinning script lost 45 to 55 ms in every 2 s, all within the same 300 ms on each machine, and at most 4 ms in any other
100 ms. The platform's own agent and tunnel used the time. A barrier that falls into that burst meets it on every machine at once. That the run above did so is an inference: 221 of its 270 switches
lie in one tenth of a second of each period, but the script ran on other machines.

Faults followed about 20 s apart, at arbitrary offsets from the barrier. A freeze is SIGSTOP, and a kill is SIGKILL. The longest checkpoints in the next 10 s, in ms:

| Fault | After the fault | After the resume or restart | At full scale |
|---|---|---|---|
| Three blob nodes, each frozen for 5 s | 179, 132, 176 | 205, 132, 207 | |
| A blob node loses power, and restarts after 13 s | 80 | 109 | 98 (destroyed) |
| The leader is killed three times, and restarts after 10 s | **at most 1,127**, 599, 598 | 155, 105, 111 | 2,856 and 2,607 |
| A worker is frozen for 10 s | 253 | 59 | 1,210 |

- The maxima after the blob nodes' freezes came 3 to 8 s later, and are within the healthy tail. The first checkpoint after each freeze took 54, 38 and 48 ms.
- A new leader was ready 0.7, 0.8 and 0.6 s after the kills. The longest save delay was 3,103 ms, after the first kill.
- The first checkpoint after the first kill has no completion time, so it counts until the next completion. Its leader kept running, although `docs/cli.md` gives a leader's stop as the only cause of that.
- The worker's 253 ms is a best case. The freeze coincided with a barrier whose checkpoint still completed, so presumably it followed the worker's report; the clocks differed by 50 ms or more.
  The next generation started 1.0 s after the freeze, just as the next barrier was due.
- The blob node that lost power logged one blob with an invalid tail of 2,317 bytes at its restart. No node logged an error.
