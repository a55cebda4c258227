# Limits on jobs and blobs in the coordinators' heap

## Problem

The default heap refused job 290 of 4,096 vnodes. A blob ended after 256 segments, so at short intervals no blob age could slow the growth of the blob table. Ticks, polls and
commands read all jobs or all writers.

## Jobs

The budget is 462 MiB for jobs, so 2,000 jobs may take 236 KiB each.

| Part of a job with one sink | 0.5.0 | Now |
|---|---|---|
| Fixed, with four actors | 36 KiB | 36 KiB |
| 10,000 checkpoints | 254 KiB | 88 KiB |
| 256 vnodes, or 4,096 | 84 KiB, or 1,344 KiB | the same |
| Jobs that fit, by calculation | 1,260, or 289 | 2,260, or 322 |

**History.** Each chunk of 64 checkpoints is now a zstd frame, which removes the columns that are nearly constant. A history reserves 9 bytes a checkpoint, and counts as it is once it has more.
Thinning it by age was rejected, because `job history` promises the last 10,000 and consumers compare their fingerprints.

**Vnodes stand in the way of 2,000 default jobs.** A vnode counts 24 bytes, and 312 for each sink: committed, released and starting positions, about six retention snapshots, and three truncations in
flight. 2,000 jobs have 8 million vnodes, which leaves 14 bytes for each; the saved position alone takes 16. A smaller default for small jobs was rejected: the count cannot be changed later, and it bounds a
rescale and the files of an `upsert` sink. The refusal advises `vnodes: 256`. A real fix needs vnode ranges that split on demand, in sinks' progress too.

## Blobs

A blob that the leader allows to be older than 30 s chains its indexes in pages of 256. An index names the last index of each earlier page, so a reader opens any page after one more read, and holds only the open ones.

| Option | Verdict |
|---|---|
| Raise the limit | Each index lists all earlier ones: 65 KB at 5,000 segments. |
| Pages in every blob | Consumers of 0.5.0 would be refused at any interval below 117 ms. |
| Pages only when the heap needs older blobs | Chosen. The metadata marks such a blob, and the leader refuses a client that would skip its pages. |

## Scans

| Was | Now |
|---|---|
| A poll of the log read the blobs of all writers | An index by vnode range; a commit builds each location once |
| Each command checked every job: 20% of the loop's samples while 2,000 jobs were submitted | Above 50 jobs it starts only the new ones |
| A worker's assignments read every job: 10% of those samples | `WorkerJobIndex` |
| Each blob node's heartbeat asked every job for its next barrier | Once a tick |
| A trial plan of a sink's tasks in each review | Only if it could be applied |
| The sweep for degraded blobs read 5,000 a second | 1,000 while it finds nothing |

The balancer also leaves blobs that every sink has committed, or whose backlog will be gone in five minutes. That it caused the doubled intake during the full-size catch-up is a guess.

## Measurements

One run each, with 60 light workers and jobs of four writers, one sink task and 256 vnodes at 1 s.

- **On one core, 2,000 such jobs missed.** The leader was saturated before all were submitted. Without the scan for each command, its profile is flat: ticks 19%, reports 13%, applying entries 11%, and
  the collector 15% of the core. A job's checkpoint is ten calls, so the next step is one writer for a small job.
- **With unpinned coordinators and the default heap,** `38600a44` accepted all 2,000, and ran them with no recovery. By the leader's log, which omits periods without a checkpoint above 500 ms, a job had 30 checkpoints in 30 s with a median of 226 ms, and the longest took 1.0 s.
  The run ended before the benchmark's own summary, and before the histories were full.
- **Not measured:** the limit of 322 default jobs, and 15 hours of backlog at 100 ms with 120 workers. That is 253,000 blobs by calculation, or 302 MiB of the 528, and needs no index pages; at 50 ms it does.
