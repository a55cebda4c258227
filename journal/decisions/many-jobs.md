# 500 jobs on a coordinator with one core

**Problem.** The default heap refused job 266 of four writers and 256 vnodes. With 265, the leader already used two thirds of its core.

All runs use real processes with TLS: each coordinator pinned to one core, four workers, four blob nodes, and one PostgreSQL table for each job, whose rows are checked. A job has four splits and 40 to 100 rows/s. The machine was busy with other work.

**Where the time went** at 265 jobs, of 20.3 s of CPU time in 30 s: ticks 5.0, requests 4.8, Ratis's threads 4.2, writing replies 2.0.

| Step | Leader's cores at 500 jobs | Checkpoint p99 | At a leader kill |
|---|---|---|---|
| 1. Packed history; a full check of each job every 350 ms; polls scaled by the whole cluster; aligned barriers that share entries | 0.53, with the profiler | 152 ms | 3.5 s |
| 2. Reclamation checks 64 logs a step; a hash map of open blobs; sink tasks wait for a new leader's first checkpoints | 0.57, with the profiler | 131 ms | 3.0 s |
| 3. The disk budget every 350 ms; trial plans only if they can apply; former sinks are not sought in every job | 0.48 | 113 ms | 2.2 s |
| 4. The collector at nice 3; the leader does not parse its own entries | 0.53 | 124 ms | 2.5 s |
| 5. The snapshot's thread at nice 10 | 0.51 | 81 ms | 2.1 s |

Each row is one run, and differences of 0.05 cores are noise. Gains of single changes, from the profiles, in CPU time for 30 s:

- Shared entries: Ratis's threads took 4.2 s for 265 jobs, and 2.0 s for 500.
- Fewer polls and shared packets: replies took 2.0 s for 265 jobs, and 1.0 s for 500.
- Ticks: 5.0 s for 265 jobs, and 3.8 s for 500. Reclamation then fell from 0.9 s to 0.1 s.
- History: a checkpoint counted 170 bytes, and now counts 26.

[The manual](../../docs/performance-headroom.md#500-jobs) has the final runs. Two more, one of each version, ended during their submissions on an overloaded machine. In the run with a p99 of 79 ms, a slow worker was excluded during the submissions. With one job on 1,000 lightweight workers and one-core coordinators, the median checkpoint took 93 and 70 ms, against 87 and 80 in 0.3.0, and a leader kill 1.9 and 1.3 s, against 3.0 and 3.9. On cores that other processes overloaded, both versions had checkpoints above 4 s.

**The tail was not the mean.** After step 3 nearly every slow checkpoint lay in a young collection, which took 200 ms every 5 s, or in a snapshot, every 15 s. A lower priority removed the first kind. Snapshots remain, at up to 200 ms: every member serializes the jobs on its loop at the same entry.

**Cost.** From 62 jobs on, the median checkpoint takes 18 ms in place of 5. A job whose rate rises more than fourfold within a second can wait for the end of one poll, if its share is small. Below 62 jobs, barriers and entries are unchanged.

**Not built.** A queue of deadlines, so that a tick skips steady jobs entirely. Many conditions compare a time on each tick, and a missed wake-up would stall a job; the rotating check cannot miss one. One poll for all of a worker's writers would remove a quarter of the requests, but changes the protocol. Outside engines' writers still poll every 150 ms.
