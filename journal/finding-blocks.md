# Finding and fetching a reader's blocks

A lane must find the blocks of its vnodes in each epoch, without state for each epoch in the coordinator.

## Indexes

**An index for each cut** is what is built. A blob's last index lists the earlier ones, and a lane reads a window of them in one request for each blob.

**A blob-level index was not built.** It could save at most the cost of the present indexes. At 2M rows/s on three workers, the append that ends a cut, index included, had a median of 57 to 62 KiB in most runs, against 47 MB of blocks in the cut. Four lanes read each index, which is at most 0.5% of the bytes read. A blob-level index also exists only once its blob is closed, so tail reads and recovery would still need the index of each cut. It would be worth trying for logs with tiny epochs and long outages.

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
