# Finding and fetching a reader's blocks

A lane must find the blocks of its vnodes in each epoch, without state for each epoch in the coordinator.

## Indexes

**An index for each cut** is always written, because tail reads and recovery need one before the blob is closed. A blob's last index lists the earlier ones, and a lane reads a window of them in one request for each blob.

At 2M rows/s on three workers with 1 s epochs, the append that ends a cut, index included, had a median of 57 to 62 KiB, against 47 MB of blocks in the cut. Four lanes read each index, which is at most 0.5% of the bytes read. From that we first guessed that a blob-level index could not pay. For small epochs the guess was wrong.

**A blob-level index** (b06d635, behind a switch): the index that reaches the limit of 256 cuts carries a copy of the other 255. It needs no new frame type and nothing in the coordinator.

Two clusters (1 coordinator, 3 blob nodes, 2 workers, TLS) each saved 240,000 rows in about 5,600 epochs of 20 ms: 37 MB of blocks. A new `digest` sink with 4 lanes then read the backlog, in the two clusters alternately. All ran on 4 shared cores of a busy machine, and the JVMs were still warming up from run to run.

| | For each cut | Blob-level | As kept (1756ad7) |
|---|---|---|---|
| Read requests | 1,032 | 712 | not counted |
| Disk reads | 97,193 | 54,847 | not counted |
| MB read | 118 | 65 | 65 |
| Time to catch up, s | 4.82, 3.78, 3.78, 3.14 | 3.66, 3.16, 2.60, 2.09 | 4.84, 3.13, 2.74, 2.06 |
| CPU s of workers and blob nodes | 13.5, 8.3, 7.2, 6.2 | 10.2, 6.4, 5.1, 4.6 | 11.8, 7.3, 5.3, 4.0 |
| MB appended to one replica | 57.0 | 61.3 | 60.2 |
| Checkpoint p50 / p99 / maximum, ms | 7 / 31 / 93 | 6 / 26 / 125 | not measured |

The last column ran later and did not alternate with the others.

The blob-level index is kept. Its copies are limited to 1 MiB for a blob, and a lane that has no memory for them reads the single indexes. A blob that ends by age, size or a switch has none, so it applies only to intervals below about 115 ms.

By estimate, most of the saved bytes are the lists of earlier indexes: each index repeats up to 255 locations, and the copies leave them out. Those lists are still written, and are most of the 20 MB by which the appends exceed the blocks. A list in only every 16th index would remove them, for one more round trip for each blob; it was not tried.

## A cache of tail blocks on the worker

Commit 7d9b4ab (removed in 59318e3) keeps the last 128 MiB of durable frames in the worker, serves reads from them, and gives writers and lanes the same order of workers. An otherwise idle 32-core virtual machine, TLS, 5 blob nodes, 400 actors, 2M rows/s, 15 s. **One run with the cache**, and one without, which was the machine's first and slow throughout.

| | Without | With |
|---|---|---|
| Blob nodes / workers, CPU s | 20 / 36 | 15 / 34 |
| Rows per core-second | 508k | 581k |
| Freshness p50, ms | 712 | 692 |
| A worker's peak memory, MiB | 743 | 1,011 |

The trials of [slow-replica.md](slow-replica.md) in the same series, which read from blob nodes, reached 562k and 574k rows per core-second and a freshness of 688 and 716 ms. So the clear gain is the blob nodes' 5 s, about a tenth of all CPU time.

Removed all the same:

- It does nothing for a catch-up, which is the first goal.
- It needs more than an epoch of a worker's output, in memory that writers and readers share. That breaks the rule that the barrier path shares nothing with the read side.
- It hits only while a vnode's writer and reader are on one worker. Their plans are independent, and at scale they are often on different machines.

A cache on the blob node lost too; see [blob-disk-path.md](blob-disk-path.md).

## The size of a read

In one cold catch-up the median read of 4 MiB took 128 ms. A blob node reads the roughly 40 ranges of a request in sequence, and ran two such requests at a time. A lane now splits each chunk into reads of 1 MiB, of which a node runs eight.

With 1 MiB the median read took 16 to 37 ms and the catch-up 2.43, 2.44 and 2.51 s. One run with 4 MiB in the same series gave 38 ms and 2.64 s. So the gain is small, and the 128 ms were mostly the slow disk of that earlier series.
