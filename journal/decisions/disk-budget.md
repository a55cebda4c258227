# Disk budget

## Problem

Each job got the free space divided by the number of jobs, recomputed at each tick, so one backlog took all of it.

Checkpoints could also stop for ever. The test is four blob nodes of 300 MiB, a cap of 100 MiB, 100 ms checkpoints, an
unthrottled generator and a digest sink. In three runs of 60 s, d15c373 saved about 550 MiB, then nothing until its
blobs expired at 30 s, and ended at 801, 822 and 852 MiB. In two runs the checkpoints stopped, with 0 and 1 MiB free on
a node. The code showed four causes:

1. Credit was what the best placement holds, 4/3 of a node, but a writer fills one replica set.
2. Heartbeats are older than checkpoints, so the same free space was granted again.
3. Blobs ended at 512 MiB or 30 s, and kept delivered rows until then.
4. A cut that did not fit waited without a timeout, and only a cut closes a blob.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Shares | Max-min fair, up to the cap plus 25% | In proportion to caps: one cap of 1 TiB leaves the others nothing. Equal: caps that fit are not reached. |
| A job submitted to full disks | A ninth is kept for the next job, and limits are divided again above what each job holds | Free space in proportion to unused shares: the second job converges on all of it. |
| Repair that cannot fit | Repair takes all shared space, and half a reserve more keeps other jobs running | Strict priority stops every job for one job's backlog. |
| Deleting a moved replica | An echoed token and one confirmation of leadership | A replicated list of former nodes: with four nodes, a moved blob could never be repaired. |

## Results

The same job now runs without a recovery, and the least free space that was sampled is 47 MiB. These runs alternated
on a machine with a load average of 90 to 140 on 32 cores. MiB saved in 30 s:

| Disks | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 300 MiB, headroom at most the room below the cap | 3,441 | 3,402 | 3,338 |
| 8,000 MiB | 5,130 | 4,172 | 4,704 |
| 300 MiB, headroom of 4 s of ingest (chosen; run afterwards, at a lower load) | 4,627 | 4,174 | 4,480 |

Headroom is the space that shortening retention keeps available or pending deletion. Bounding it by the cap was a wrong
guess: 17 to 19% of the checkpoints were empty while deletions were pending.

The four fixes were not measured one by one. With 1, 3 and 4 reverted (`wait-for-space-in-open-blobs.patch`), 2 of 100
small-disk seeds fail. The planted faults for shares, moves, the reserve and surplus replicas each fail within 10 seeds.

## External jobs: three wrong guesses

Staged rows leave only after a commit, and a barrier may wait behind rows without credit. The last fifth of the limit
is therefore granted as t / (t + 30 s).

- The first model let a barrier wait behind all offered input, with rows of 3 KB against a reserve of 5 KB, and
  6 of 100 seeds stalled. No budget serves a checkpoint that exceeds the share, so status now reports that case, and
  the scenario bounds the rows ahead of a barrier and ends the engine's injected aborts with the other faults.
- The reserve lay within the limit. In 2 of 60 seeds the job ended above its limit, which falls when a job is
  submitted or a node is lost. One reserve may now lie beyond the limit, at the expense of other jobs' unused shares.
- Rows of earlier credit counted as spent reserve, so none was granted: about 6 of 700 seeds. Pacing now starts
  after 2 s. One more seed showed that a cut that cannot become durable stops other jobs even while its sink has a
  backlog. After both fixes, 2,000 of 2,000 seeds passed.
