# Read path

A lane must deliver each saved row exactly once, catch up at the speed of its sink, and do both in a fixed share of a worker's memory. This entry describes the first version. The code is now in `io.epochlog.worker.reader`; see [transaction-size.md](transaction-size.md) and [lane-balancing.md](lane-balancing.md).

```
LogScanner -> CutFinder -> EpochPlanner -> BlockPrefetcher -> TransactionWriter -> RowDelivery -> sink
   poll        indexes      sequences       block reads         commit points      decode (executor)
```

## One recovery path

A sink error, an unknown commit outcome, a pause and fencing all close the connection and drop what was prefetched. The next connection claims, and starts from the truncation points and the sink's progress. Keeping frames across connections would save at most one window of reads, and would need a second rule for what to skip. It also follows that nothing is read while a sink is down: no pipeline exists before a claim succeeds.

A sink that accepts claims and fails every write would still cost a window per attempt, so the window opens at a quarter of its size. After a failed transaction the next has one epoch, and the limit doubles with each commit. That gives progress on a sink that fails often, and it narrows a rejected row to its epoch, with every earlier epoch committed.

Skipping by sequence alone would silently drop rows if the sink were ahead of the log. So the sink's epoch and sequence must agree with the indexes: a cut is either wholly held or wholly pending for a vnode, and anything else stops the lane.

## Memory

| Option | Problem |
|---|---|
| One pool for the process | A stalled sink fills it |
| One pool for each sink | A stalled shard starves the other shards, and lanes that hold part of an epoch can deadlock |
| A share for each lane | 400 lanes get 384 KiB each, and a row may have 16 MiB |

Chosen, by reasoning and not by measurement: a share for each lane (3/4 of 200 MiB), and a queue for each sink (the last quarter) for frames above a share. A lane waits in that queue only while it holds nothing. `SharedMemoryTest` runs 400 lanes whose every row exceeds a share.

Decoded rows were at first outside the bound, although a frame of 500 bytes can hold a value of 15 MB. They now have a second budget of the same size and shape. A block's decoded size is in neither its index nor its header, and adding it would have changed the stored format. So the decoder counts before it allocates and stops at the lane's limit; the lane reserves twice the count and tries again. It keeps the reservation while the next block of the epoch has arrived, and never while it waits for a read. One worker with 64 lanes delivered 128 rows of 15 MB with at most 377 MiB of heap after a collection.

The queue for large frames had a livelock: a lane that waited in it for 5 s inside an epoch rolled back, and queued again for the first frame. Grants to other lanes now count as progress.

Outside the bound: a lane's two oldest epoch plans and the indexes being read, when those exceed the share, and what a sink keeps between writes.

## Keeping the sink busy

The first version started an epoch only when all its requested blocks had arrived, so that no transaction waits for reads. On real processes (one lane, digest sink, 29 MB epochs against a 32 MiB window, a shared machine with a load average of 50 on 32 cores) it cleared a 45 s outage at 400,000 rows/s in 6.9 s, about 3 million rows/s. The lane's thread was running or runnable for 68 to 89% of the time, so it still waited for something.

Two runs after the first change below could not settle it. One failed the benchmark's 4 s gate for saving a row, with replicas lagging by hundreds of milliseconds on the shared disk. The other failed too, and I lost its reason and its data; its log shows the same lag. So I measured on the fake clock: 30 ms per read, 10 ms per block in the sink, an 8,000-byte window. The figure is the share of time in which the sink was writing, and each row includes the changes above it.

| Rows per vnode and epoch | 1 | 3 | 6 (epoch near the window) | 20 (above it) |
|---|---|---|---|---|
| First version | 0.97 | 0.99 | 0.83 | 0.86 |
| An epoch above half the window starts when half its reads have arrived | 0.97 | 0.99 | 0.91 | 0.90 |
| The next epoch is planned even when plans exceed their limit | 0.97 | 0.99 | 0.91 | 0.97 |
| A step ends after one chunk, which frees its memory | 0.97 | 0.99 | 0.99 | 0.99 |

I had guessed that the first change would remove the whole gap. The price is that a transaction on such an epoch can wait for budget; it is rolled back after 5 s without a grant or a read.

In the real run the reader loop, which all lanes of a worker share, used about 0.25 cores for about 210 MB/s with TLS. One loop would therefore saturate near 0.8 GB/s per worker. I did not measure that limit.

## Timeouts

A hung call and a slow call look the same. Writes and commits start at 15 s, double at each expiry, and stay at four times the slowest recent call, so a slow commit finishes in the end. The status shows a call after 2 s. A write on a connection that never answers therefore costs up to its timeout, even if the sink is back sooner.

Doubling is wrong for claims: after a 20-minute outage the lane would sit in a 10-minute attempt. Claims get 3 s, every 8th gets 6 s, every 64th 12 s. A second, overlapping claim would meet the 5 s goal always, but it doubles the connections to a sink that is already struggling. A claim that blocked counts its time toward the retry delay, which is at most 1 s.
