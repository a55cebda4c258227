# Benchmark method

Later versions are compared with this command, so its errors matter more than its speed. All figures here are **single short runs on a 32-core machine that others were loading** (load average 25 to 50). They explain decisions, and are not results.

## The window's edges

Work comes in a burst around each barrier, so a window with arbitrary edges can count an epoch's rows without its CPU time.

1. First attempt: read the meters when the sink's truncation epoch advances, and count committed rows. An offered 2,000,000 rows/s was reported as **2,147,893** over 15 s. The sink had been behind at the first edge, so rows written before the window were counted in it.
2. Kept: also wait for the sink to reach the head, count the lower of saved and committed rows, and take the window's length from the barriers' due times. An offered 1,000,000 gave 1,006,810 and 1,004,300 over 10 s. The rest is at most 70 ms of rows, presumably from how far the writers lag their schedule at each edge.

## The gate follows vnodes

History has only totals, and one starved vnode of 4,096 hardly moves them. The benchmark fetches every vnode's saved count after each checkpoint. A missed checkpoint can only make the delay look longer. Offered 5,000,000 rows/s on 2 cores, a run failed with a delay of 14.5 s while its checkpoints stayed under 3 s, so checkpoint latency alone would have passed it.

Skipped barriers each count as a sample. Otherwise one long stall is one sample, and the percentiles look better the worse it is.

## The digest sink

A row's hash includes its position of arrival in its vnode. The sum of the hashes is then order-sensitive and still additive, so the sink is a thin layer over a SQL sink in increment mode, and needs no transaction or fencing code of its own. A chained hash would need a read before each write.

Its SQLite file was a limit, which I had not expected for 8,192 row updates a second: 48 lanes commit at the same moment, one after another, each with an fsync. At 1,000,000 rows/s:

| SQLite files | Freshness p50 / p99 | Worker CPU in 10 s |
|---|---|---|
| 1 | 799 / 1,350 ms | 23.9 s |
| 12 | 697 / 1,210 ms | 17.5 s |

The benchmark uses 12. Other counts were not tried.

## `--rate max` and the backlog cap

I first set a low cap, to keep the writers from outrunning the sink. On 8 cores a cap of 512 MiB gave 1.9M rows/s and one of 16 GiB gave 5.2M, so the cap was what was being measured. The default is 16 GiB.

## Known biases

- JIT compilation still took about 0.9 of 4.9 cores in a 5 s sample after a 15 s warm-up. A longer `--warm-up` gives the steady-state cost.
- Status polls cost the coordinator CPU time, which is counted.
- The outage is a held lock, so a lane may have read one transaction before the catch-up starts.
