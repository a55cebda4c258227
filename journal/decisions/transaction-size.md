# Progress on every attempt

## Problem

The smallest transaction was a lane's whole epoch. If that took longer than the lane lived, than a statement timeout, or than the wait for read budget allowed, it was repeated for ever. A rate limit of 5,000 rows/s passed 25,000 rows in 0.6 s, because a lane waited at most 1 s for each block. A coordinated sink lost its staged rows at each generation.

## Slices

`EpochStream` can end an epoch at any vnode. Blocks span vnodes, so slices share them.

| Option | Result |
|---|---|
| Slice when blocks are requested | The prefetcher runs far ahead, with the sizes of a sink that it has not measured yet |
| A new stream for each slice | Reads the indexes and shared blocks again, which under a read ceiling makes slices slower and so smaller still |
| Write a whole epoch, and roll back if that looks slow | A sink that buffers shows its speed only in the commit |
| **Slice at delivery** | Frames stay in memory until the last slice. Only an epoch that does not fit is fetched by slice, and the test bounds that at twice its bytes. |

These were compared by reasoning.

## Sizes

The first transaction has 64 rows, and `BatchSizer` then aims at 4 s. Scaling by duration alone would shrink a sink whose every commit takes 6 s to one vnode for ever. So two batches of different sizes estimate the fixed cost, and a batch may work for three times that. After a failure the size is a quarter and the target half of the failed duration, which recovers by 10% for each commit. In `TransactionSizeTest`, 38 s of work under a timeout of 1 s finishes within 55 s.

The timeout for reads inside a transaction doubles when it expires. It first halved again at each commit, so with grants 8 s apart every slice failed once. It now falls by a sixteenth.

With `historical_read_limit: 512KiB`, 64 lanes and 139 MiB of backlog, the first release had committed nothing after 503 s. One run now finished in 281 s, against a floor of 278 s. Nearly all commits came in its last minute, because the backlog had only one or two epochs and the lanes took turns at the budget.

## Coordinated sinks

Staged rows are kept by vnode range, also of lanes that moved, and the new plan's actors stage the rest. If a lane ends before it has finished any task, tasks shrink to a quarter of a lane. The same sizer bounds a range at 10 s of staging.

The next range is staged during a commit. That alone gains nothing, because the committing lane must then stage its own part.

| Option | Result |
|---|---|
| A second connection for commits | Exceeds `max_connections`, and needs a second memory lease |
| Lanes take turns to commit | The committer is still last, unless three ranges are open |
| **Count a slow commit as load of vnode 0** | The planner gives that lane less to stage. Its gain was not measured. |

With a rescale every 2.5 s and 8 s of staging (`SlowSinkIT`), Iceberg had no row after 53 s before, and now has all 200,000 after 16 s.
