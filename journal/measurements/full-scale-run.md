# The full-scale run

The problem: show on a few hundred small machines that a 20-minute outage at 2M rows/s loses nothing, and
find what breaks only at that size. The figures of the last run are in
[performance at scale](../../docs/performance-at-scale.md).

## Verifying 4 billion rows in PostgreSQL

A row takes 199 bytes in the table, so the run stores about 820 GB. The existing checker sorts the table and
regenerates one row at a time.

| Option | Result |
|---|---|
| Trust the physical order | Not tried: concurrent `COPY` sessions share pages, so it is only roughly the order of insertion. |
| Order by `xmin` and `cmin` | Not tried: it needs a sort, and does not see the order within a statement. |
| An identity column, one scan, and a map of the rows that arrive early | Chosen. |
| Read with a JDBC cursor from another machine | Did not finish about 8M rows in 70 s. Server and client take turns. |
| Read with binary `COPY` | 5M rows in 34.5 s from another machine. Beside the shard, the run's 46M to 81M rows took 121 to 348 s. |

To fit small disks the checker renames the table, verifies it and drops it. With 80 shards no table reached
the threshold of 19 GB, so that path ran only in tests, and the run's rows were all verified at its end.

## Attempts

**1. 34 machines, 200,000 rows/s, a 110 s outage, all faults (about `a113466`).** Checkpoint p50 39 ms and p99 141 ms
outside faults; 2,462 ms for the leader. The digests of 48M rows were right. The job was paused before
PostgreSQL had caught up, and the shard check timed out, which led to `COPY`.

**2. 318 machines, one-core coordinators (`2484e01`). Failed.** For about a minute no checkpoint completed, and eight generations
ended with "the writer stopped polling". The leader had no idle time: 32% user, 41% system, 27% stolen, and the network
tunnel used more than the event loop. By their intervals, 120 workers, 120 writers, 110 blob nodes and 480 lanes send
about 4,500 requests a second. At a tenth of the size nothing had hinted at it. The same worker was named each time,
and the first guess was a bad machine; it was only the first in the plan.

The coordinators moved to 4 cores, where the leader used about 1.3. **That avoids the cause and does not remove it.**
One poll and one report for each worker, in place of each lane, would remove about half of the requests.

**3. Four-core coordinators, a 70 s outage of the digest sink (`2484e01`).** Checkpoint p50 78 ms, and 2,477 ms for the leader.
The followers were busy although they serve nobody: readers' polls are held for 450 ms, and clients started
probing after 300 ms. The probe delay is now 500 ms; its gain was not measured by itself.

**4. With barriers announced ahead and ZGC on the coordinators (`e4a7e07`).** p50 61 ms, and **3,534 ms** for the leader, 55 s after
a cold start. The guess was cold TLS connections to blob nodes, which a longer run would not have. The guess was wrong, and the
full run started on it, in the same processes.

**5. The full run (`e4a7e07`).** All rows right; 4,075 ms for the leader, with warm connections. The checker
was built from a later commit with the same generator. PostgreSQL started about 3 s after its mark, which counts against its catch-up.
Disk use dips in the plot at the failover only because the new leader had not yet heard from every blob node.

The sections from "Why the failover took 4 s" on describe that run. It had a p99 of 156 to 408 ms, and caught up in 60.5 s and 376 s.

**6. Traced runs on 41, 262 and 110 machines.** [checkpoint-tail-at-scale.md](checkpoint-tail-at-scale.md) has them. Their rows were not verified. One run
that was meant to kill the leader did not, because of an error in its script. Of four 10-machine runs at saturation, one reached only 0.71M rows/s against 1.24M to 1.66M: a worker
had no idle time, the sink's lag grew to 45 s, and the backlog cap held back all writers. Plans do not move work off a slow machine.

**7. The second full run (`6fd2367`). Passed the gate.** The rehearsal was its own first three minutes, before the start mark, so the committed history includes a
leader kill of 2,856 ms there. I went on although that left little margin: the only quick change was a shorter election timeout, which risks needless elections.

- The election took 1.5 s then and 1.2 s in the run, against 0.5 to 0.7 s in attempt 6. Ratis notices a dead leader after up to two timeouts, or 1.05 s. Its
  election log was off, so whether a pre-vote was repeated is not known. The coordinator's JVM options and segment size had also changed in between.
- In the run the new leader needed another 1.2 s to hear from all workers, on a machine that lost 41% of its busy time to the hypervisor. Not tried: holding probes until a leader is known, so that
  230 clients do not each send one every 75 ms during the election.
- The restarted workers registered 9 to 10 s after their mark, so the move onto them (817, 654, 1,432 and 828 ms) counts as outside faults. The mark was not moved. In attempt 5 the
  move cost 559 ms. The compiler's lower priority and the warm-up of new connections are suspects; neither was measured.
- A real-time thread on each worker and coordinator logged late wake-ups. Stalls of 40 ms or more coincided with only 3 of the 81 slow checkpoints, so my guess that they made most of the tail was wrong.
- Five blob nodes were named 556 times in 1,283 switches. Placement still does not know which nodes are slow.
- The digest sink's catch-up fell from 60.5 s to 42.1 s. Machines, collector and read budget all differed, so the cause is not known. The run included a change to the floor of historical
  reads that `2ab97c8` removed afterwards.

**8. Saturation (`6fd2367`).** Three rounds on the machines of attempt 7, with five clusters at a time. In the first round the shards were being verified on other machines. Only the
100-machine clusters had four-core coordinators.

## Why the failover took 4 s

| Step | Seconds |
|---|---|
| Due time of the barrier until a leader is ready | 1.7 |
| Until every worker has polled and the new generation is committed | 0.8 |
| First checkpoint, with 3.8 s of rows | 1.6 |

In the last step 74 of the 118 writers left a slow replica, and most named the same dozen nodes. All writers allocate
their first blob at once, before any allocation is applied. By the code, each saw the same load on every node, and took the
candidate with the most free space.

| Change | Longest checkpoint after a kill; 229 nodes, 6 kills |
|---|---|
| Placement counts allocations in flight; calls stop retrying once probes run; clients reconnect to a restarted coordinator (`64f5b9c`) | 2,337 to 3,287 ms, two over 3 s |
| Also an election timeout of 350 ms for 500, and readers that probe every 750 ms for 75 (`979976d`) | 2,211 to 2,928 ms |
| The same, 3 kills (`c87b8e7`) | 1,945 to 2,019 ms |

The changes in each row were measured only together, and the kills were not interleaved. The ranges overlap, and nine kills do not prove that the limit
holds. The shorter timeout makes a needless election more likely on a stalled machine; none occurred in these runs. Not tried:
cutting the first barrier before the writers catch up, and warming the leader's code on followers.

## Why p99 is not 100 ms

Of 1,855 checkpoints outside faults, 288 took over 100 ms.

| Suspect | Of the slow ones | Of the others |
|---|---|---|
| A writer switched blobs within 150 ms of the barrier | 120 (42%) | 26 (2%) |
| A collection of 30 ms or more on a worker or blob node at the barrier | 4 (1%) | 26 (2%) |

Garbage collection was the first guess, and is not it. Eight blob nodes made up 964 of 1,490 mentions as the slow replica; five
of them had only 1% of their time stolen, so stolen time does not explain it either. Writers leave a slow node early, so it has the fewest open blobs and the most free
space, and placement prefers it.

Commit `d4a3c6c` had writers report their suspects, and multiplied a node's cost by a decaying count of reports. Over 179 checkpoints
p50 was 63 ms and p99 **596 ms**, against 61 and 156 ms in the run's outage. It is removed in `564bb2b`.

That blamed the wrong change: without it (`c87b8e7`) p99 was 473 ms over 144 checkpoints. So the trial is inconclusive, and
there is an **open question**: checkpoints of 300 ms or more rose from 2% at `64f5b9c` to 5% and 9% in the two later runs. The runs were
consecutive on the same machines and not interleaved, and the nodes' logs were not kept. The shorter election timeout is among the
changes in that range, so it is the first thing to rule out. (Later traces pointed to [cold connections](checkpoint-tail-at-scale.md) instead.)

## Saturation

Three runs each on 10, 30 and 100 machines gave 83% and 75% of linear scaling, with checkpoints of up to 8.7 s. The cause was not
measured. A likely one is that every writer waits for the slowest blob node, and the cap for the slowest lane, while plans
assume equal machines. Bounding a writer's bytes in flight by its measured upload rate is the next thing to try.
