# One open Parquet file for each lane

## Problem

A lane kept up to 32 files open and 32 MiB in them, outside any budget. A worker now grants a lane as little as 6 MiB.

## Options

Lowering the number of open files with the grant was the small change. But a lane with more active partitions than files closes one for almost every row, and that would have begun at three or four partitions. I did not build it.

Instead one file is open, and the batches with rows of other partitions are copied to a buffer. When it is full, each partition is written in turn, and the largest stays open. An unpartitioned table copies nothing. The cost: a few interleaved partitions get a file for each 32 MiB of decoded rows, where the limit used to count encoded bytes. 640 rows that alternate among 64 partitions now make 64 files.

## Measurements

`WriterMemoryTest` takes seven samples of the heap after a full collection, with random strings. One run:

| Partitions | String columns | Random bytes in a value | Limit, KiB | Highest sample, KiB |
|---|---|---|---|---|
| none | 4 | 30 | 6,304 | 1,721 |
| 24 | 4 | 30 | 6,304 | 3,188 |
| none | 100 | 3 | 9,376 | 2,908 |
| none | 1 | 200,000 | 6,208 | 4,043 |
| 24 | 4 | 30 | 51,360 | 33,490 |

The first version of the test measured 0 KiB in the first row, because its baseline was too high. It now uses the lower of the heaps before and after. It also failed once at 52.8 MB against a limit of 52.6: after one collection the heap had 71 MiB, and after a second one 33, so it now collects until closed writers are gone.

A row group ends only at a multiple of 128 rows, so very large rows close the file instead. Not covered: the metadata of a table with many thousands of snapshots, and the descriptions of a range's closed files.

Each test of `WriterMemoryTest` fails without a limit. One run of each, with the rows of the table above:

| Removed | Fails |
|---|---|
| The lowering of Parquet's sizes | Row 3 |
| The limit of the partition buffer | Rows 2 and 5 |
| The closing of a file with a large row group | Row 4 |
| The first and the third | Rows 1, 3 and 4 |
| The omission of snapshots in staging lanes | The test with many snapshots: 217 MB, against a limit of 25 |
| The stop at too many snapshots | Its expected failure |

## Paths

Partition directories put row values into every file error, and a value of 320 characters stopped the sink with a file name that was too long. Redacting messages would not reach the logs of an object store's client. Iceberg does not need the directories, so the sink no longer makes them.
