# Sink tasks fetched the same frames, and each paid for them

Under a `historical_read_limit` of three times the ingest, the backlog grew beside a healthy sink. Three splits wrote one small block each per epoch, and 16 sink tasks each fetched the block and the index of their range.

## Fix

`SharedFrames` keeps indexes, and blocks that extend beyond a sink task's vnodes, for the other tasks of the worker. A read is charged only for frames that are neither there nor in flight. Followers read for free, so they catch up with the leading task, and the tasks stay close enough for 24 MiB. The charge is corrected when the read is sent, because frames can be added or evicted while it waits.

The planner dealt adjacent sink tasks to different workers, so each worker would still have fetched every block. A new plan now gives each worker adjacent tasks, unless that is 10% slower.

I rejected charging a task only for its share of a block: the limit would no longer bound what blob nodes serve.

## Measurements

Three workers, 16 sink tasks, 10,000 rows/s of about 20 stored bytes, and a limit of three times the ingest. Single runs.

| | Reads / ingest | Commits / ingest |
|---|---|---|
| Release 0.3.0, 3 splits | 3.00 | 0.48 |
| Now | 2.81 | 1.60 |
| Now, one split | 2.74 | 1.27 |
| Now, 3 splits, 100 ms interval | 2.88 | 1.09 |

A block is still read once by each worker that needs it, and indexes count too. With rows this small, an index is a large part of a segment.
