# Writing without a zone

With three zones as the failure domains, a blob needed all three, so the loss of one saved no row until it returned. In
`fault-test degraded --targets zone` a row waited 31 s during a cut of 30 s. All local figures below come from a 32-core
machine that others kept at a load average of 25 to 50.

## Placement

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When two domains are allowed | While some node is down, broken or excluded, or a domain has reached its reserves. Without the last case, a seed whose one-node domain filled during a fault stopped every job afterwards. | To raise the capacity: unequal zones would lower the spread silently and for ever |
| A zone with few usable nodes | It counts from a quarter of its nodes | Any node: the first of 37 to return would get a replica of every new blob |
| How a writer leaves a lost zone | Two silent nodes of one domain mark the domain for 3 s | Standbys that avoid a zone in advance: one frozen node would lower the spread. Waiting for the leader takes 1.5 s. |
| Restoring spread | The returning zone's surplus replicas are kept and listed again | Deleting them as surplus, and copying the whole backlog back |

With only the blob nodes of one zone cut off, the longest checkpoint took 405 to 650 ms in seven cuts. With the leader
and a third of the workers in the zone it took 2,958 ms, of which 1.45 s was the new leader's wait for workers. After that
wait was shortened, one run on 251 machines took 1,641 ms, and the settled p99 was 144 ms against 181 to 238 healthy.
That run also named nine healthy blob nodes. No verdict was logged, and nine had found the new leader 100 ms after the
others, so the status now waits for a term's first heartbeats.

## Pacing repair

Six blob nodes with links of 130 MB/s behind the proxy, 100,000 rows/s, chunks of 1 MiB. The two nodes of one zone were
cut off repeatedly in two runs, with a growing backlog. Each row is one cut.

| Pacing | Copied by each node, MB/s | Checkpoint p50 before the repair, ms | p50 / max during it, ms | Checkpoints |
|---|---|---|---|---|
| None | 34 | 34 | 44 / 202 | 9 |
| None | 24 | 23 | 42 / 68 | 5 |
| None | 38 | 50 | 50 / 69 | 14 |
| One chunk at a time, a third of the time | 5 | 48 | 33 / 97 | 74 |
| One chunk at a time, half of the time | 13 | 26 | 27 / 57 | 14 |
| The same | 15 | 24 | 28 / 134 | 40 |
| One chunk at a time, none around barriers | 24 | 23 | 22 / 27 | 14 |

I first shipped the third of the time, expecting that short queues would be enough. Writers send almost a whole epoch
just before the barrier, so avoiding that moment both protects more and copies faster. That rests on **one cut**. Half of
the time remains for barriers that the pause cannot cover.

Both runs ended early, because restoring spread at a sixth of the time took over two minutes; it now gets a half or a
third. The slow copies also exceeded the repair timeout, which assumed 2 MiB/s, and started again from zero. A copy now
times out only if it fails or its node copies nothing.

## The pause of deletions, by itself

On ext4 with `discard`, a deletion of 640 MiB in 16 files started 100 ms before a barrier, whose appends were 1.25 MiB and
32 KiB, each with an fsync. Ten alternating rounds.

| | Both appends, median / max ms | The deletion, median ms |
|---|---|---|
| No deletion (20 rounds) | 3.1 / 32.7 | |
| Without the pause | 9.1 / 35.7 | 299 |
| With it | 2.9 / 9.9 | 423 |

It pays, and repair now uses the same class, `MaintenancePause`. Connection padding cannot be judged on one machine,
where a first transfer meets no retransmission timeout. It was not measured again, and stays.

## Replicas that moved back and forth

The balancer compared the free space of one instant. On small disks that swings with every blob that is written or
deleted. A new invariant found a replica that returned to a node it had left in 10 of the first 73 small-disk seeds. A
source is now judged by its most free space over 5 to 10 s and a target by its least, the difference must be 3% of the
disk, and a replica never returns. Over 100 small-disk seeds, replacements, including those of repairs, fell from 4,887
to 1,737. The three changes were measured only together.
