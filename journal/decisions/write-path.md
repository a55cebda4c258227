# The write path

## Problem

A worker hosts 1 to 4,000 actors with rows of 20 bytes to 16 MiB in 1 GiB of heap and 512 MiB of
direct memory. Rows per core-second and checkpoint latency both count, and a dead or frozen blob
node may cost a checkpoint 500 ms.

All numbers below come from one 32-core machine that ran other builds at the same time (load
average 30 to 45): 3 coordinators, 4 blob nodes and 3 workers with TLS on one disk, the generator's
card events, and a sink that discards rows. They compare variants. They are not benchmark results.

## Structure

| Class | Job | Thread |
|---|---|---|
| `ActorWriter` | buffers, validates and encodes one actor's rows | the actor's |
| `CutWriter` | collects blocks into cuts, any number in flight, and yields `CutReport`s | the writers' loop |
| `BlobUploader`, `StandbyBlobs` | appends, rotation, switches and standbys | the writers' loop |
| `BarrierWriter` | the coordinator's barriers, credit and reports | the writers' loop |
| `ActorScheduler`, `SourceActor` | polls sources in finite turns | one pool for each generation |

`CutWriter` knows nothing of barriers, so external checkpoints can drive it. A pool for each
generation costs a few thread starts, and means that a source which never returns blocks only its
own generation. Its thread is lost until it does return.

## When to poll a source

The obvious design polls every actor on a short timer and lets its buffer fill. Instead, a drained
actor sleeps for the time in which its source should fill 80% of a block (2 to 500 ms). The rows of
one poll are then encoded at once, from the cache, and the buffer goes back to a shared stack. Every
sleeping actor is also polled just ahead of the barrier, so the sleep does not age its rows.

400 actors at 2M rows/s, three alternating runs of 7 checkpoints; cores are summed over the workers,
and actor threads include the generator:

| Variant | Actor threads, cores | Writers' loops, cores | Median checkpoint, ms | Bytes per row |
|---|---|---|---|---|
| adaptive interval (chosen) | 0.80, 0.68, 0.61 | 0.44, 0.46, 0.42 | 23, 32, 23 | 70.9 |
| fixed interval of 10 ms | 3.17, 1.92, 1.96 | 0.68, 0.56, 0.56 | 48, 53, 52 | 72.3 |
| adaptive, no early flush | 0.77, 0.67, 0.69 | 0.47, 0.46, 0.44 | 30, 40, 20 | 70.7 |

I expected the early flush to shorten checkpoints clearly. On loopback its gain is within the noise,
because adaptive polling already leaves most buffers empty. Without it an epoch held between 1.71M
and 2.19M rows instead of 1.92M to 2.02M, since sleeping actors missed the barrier. It should matter
more on a 130 MB/s link; that is not measured.

Rows that arrive after the early poll wait for the next cut, so the lead time adds to freshness. It
first followed a slowly decaying maximum of the flush time, and now follows a moving average. In
`epochlog bench` at 1M rows/s the longest save delay was 1,189, 1,285 and 1,216 ms before, and 1,160
and 1,181 ms after; a third run, which included a build, hit its 60 s timeout. The gain is small.

Single runs of other shapes:

| Load | Actor threads, cores | Checkpoint, ms |
|---|---|---|
| 4,000 actors at 2M rows/s | 1.07 | 20 to 27 after the first three (63 to 146) |
| 4,000 actors, idle | 0.09 | 11 to 25 |
| 400 actors, no rate limit: 3.2M to 6.2M rows/s | 1.95 | 77 to 466 (two runs) |

From a barrier's arrival to the last of a worker's 133 actors having cut took 0.4 to 4.0 ms at
2M rows/s (median 0.9) and 0.5 to 3.4 ms without a rate limit (median 0.6). The cut does not call
the source: offsets are read inside each poll, which a failed poll needs anyway.

In a short profile the writers' loop was mostly in `writev` and TLS, for three copies of each byte.
At about 0.22 microseconds a row it costs two thirds as much as generating and encoding.

## Switching blobs

Lag is measured against the other replicas of the same append, and not from the time of sending. A
writer whose own link is saturated sees three slow replicas, and gains nothing from a switch. The
delay is the mean lag plus four deviations, between 75 and 300 ms, plus 31 ns a byte. It doubles
with each recent switch. A switch needs a standby that avoids the slow node; with three blob nodes
there is none, and the writer waits.

With each blob node in turn frozen for 1.5 s (six times, 500k rows/s), the longest checkpoint took
174 ms. The freezes were not aligned with barriers, so this is not the worst case.

A switch queues every frame that is not durable again, even those in a newer, healthy blob. That
wastes a few appends in a rare case, and keeps durability a prefix of one sequence: an index is
encoded when it is sent, and whatever moves one of its blocks also discards the index.

**Failure: `OVERLOADED` as a reason to switch.** The first version switched on any error. With 16 MB
rows, each writer had 64 MB in flight, blob nodes refused appends, and every switch sent all of it
again while the abandoned copies were still queued:

| 400 actors, 16 MB rows, no rate limit | Switches in about 13 s | Checkpoint, ms |
|---|---|---|
| switch on `OVERLOADED` | 81 | 1,800 to 5,060 |
| resend to the same replica, and count running polls against the pending limit | 1 | 161 to 722 |

The two changes, and the reuse of large buffers, were measured only together.

The delay, the rotation and the limit on pending bytes were changed later; see
[../measurements/checkpoint-tail-at-scale.md](../measurements/checkpoint-tail-at-scale.md).

## Memory and credit

| What | Bound |
|---|---|
| Encoded frames that are not durable | 4 to 64 MiB, plus the polls that are running. The limit falls while appends take over 100 ms (500 ms below 16 MiB; see [../measurements/checkpoint-latency.md](../measurements/checkpoint-latency.md)), because a barrier waits behind these frames |
| Rows waiting in buffers | 64 MiB of allocated capacity. Beyond it a poll is encoded at once, in a smaller block |
| Empty buffers | 64 MiB |
| Running polls | 256 MiB, at four times the largest recent flush each. A new writer assumes 16 MiB rows |

A fixed share for each actor would give 4,000 actors 16 KiB each, whatever their traffic. The last
bound is an estimate: a row's size is unknown before the poll, so a job of small rows in which many
actors meet their first 16 MiB row at the same moment can exceed it.

An actor reserves credit before a poll, and buffered rows count at their uncompressed size. The
overshoot is one row for each running poll, plus the headers of the buffered blocks.
