# Keys beyond memory

## Problem

A worker has at most 256 MiB for combined rows, about 5M keys. With more keys, something has to give.

## Options

`KeysBeyondMemory`, in commit `c2b4f37` and removed since, runs four strategies on the production tables. One lane has 256 vnodes, 6.25M rows and 625,000 keys, with 3 MiB, a tenth of what they need. Its CPU times include making the rows, and are the range of three runs on a busy machine. A write costs PostgreSQL about 18 µs, so a million writes outweigh any of them.

| Strategy | Writes, uniform | Writes, Zipf 0.8 | CPU, s | Other cost |
|---|---|---|---|---|
| Flush everything | 5.66M | 3.55M | 1.1-2.1 | |
| Flush, and keep the hot keys | 5.56M | 2.91M | 1.5-2.2 | Nothing can commit until the kept keys are written, so one transaction spans the backlog |
| Spill runs, and merge them by vnode | 0.62M | 0.60M | 1.5-2.5 | 84 to 135 MB on a disk, which workers do not have; it grows with the outage |
| Passes over fewer vnodes | 0.62M | 0.60M | 1.2-1.7 | 3% to 8% more rows read |

[Runs](combined-runs.md) have since replaced them. Passes were chosen then: the log is already a spill file that is partitioned by vnode. The comparison leaves out that passes fetch shared blocks and indexes again, which is why a lane makes at most 16. Spilling would also be ahead during an outage, when passes keep only the first vnodes current.

In the product, one worker with 256 MiB of heap, and so 64 MiB for tables, caught up 50M uniform rows in 19 s. It wrote each of the 9.93M keys once.

## When to stop combining

The ratio of rows to keys says too little: uniform keys at ten times the memory have a ratio of 1.05 when memory is full, and gain tenfold from passes. Keys that get three quick updates and then none have a ratio of 3, and gain nothing. So `RepeatEstimator` counts only *distant* repeats, whose previous row is in the older half of the table. Below one for each 128 new keys, scaled down for small tables, the lane collects no more than one transaction.

Rows still pass through the tables then. With 10M keys that never repeat, the workers used 13 s of CPU, as did `d15c373`, so a second path would gain nothing.
