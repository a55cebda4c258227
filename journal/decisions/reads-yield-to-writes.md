# Reads yield to writes locally

## Problem

The coordinator protected checkpoints with [a cluster-wide read rate and a pause around each barrier](catch-up-protection.md).

- A worker at 100 Mbit/s kept megabytes of reads in flight, its own barriers waited behind them, and checkpoints took up to 5.5 s.
- Every 4 MiB cost a request: 45,000 for 180 GB, to a one-core leader that about 2,500 messages a second saturate.
- With ten jobs, a model showed reads withheld half of the time and 97% of checkpoints still overlapped.

## Design

| Where reads meet writes | Control |
|---|---|
| The worker's link | `ReadThrottle` keeps in flight what the link delivers in one read's latency plus 40 ms. It sends nothing that would still be running at one of the worker's own cuts. |
| The worker's cores | If lanes can occupy them all, no block is decoded from 20 ms before a barrier until 20 ms after it |
| The blob node's disk | Historical bytes in flight fall in proportion as a write with fsync exceeds 10 ms |

Pauses cover at most half of the time. The window and the disk limit need no knowledge of barriers, so they are all that protects an external job. The coordinator grants budget only under a `historical_read_limit`.

Lowering the lane threads' priority in the kernel would need no barrier times either. I did not build it: a starved thread delays every safepoint, and at saturation the sink would fall behind until the cap.

## Measurements

On the fake network (`ReadThrottleTest`, 10 MB/s), a barrier waits under 20 ms behind reads, and the link is over 83% busy.

Ten jobs of 80,000 rows/s on one machine, nine of them catching up 35 s; checkpoints of all ten, in ms. Other work held the load average above 200, so these three runs decide nothing, and I stopped the series. No job was written by Flink.

| | Before: p50, p99 | During: p50, p99 | Catch-up, s |
|---|---|---|---|
| First release | 19, 406; 14, 65 | 21, 199; 35, 290 | 8.6; 13.8 |
| Local control | 16, 201 | 20, 92 | 10.0 |

**On 120 one-core workers with a one-core leader, the first version missed its target.** At `bc9dab7`, checkpoints took 260 to 1,084 ms during the catch-up, against 45 ms. The leader's timer showed two of them:

| First report | Median | Last | Probable cause | Change |
|---|---|---|---|---|
| 88 | 200 | 930 | Each worker resumed reading when its own cut was durable, on blob nodes that others still appended to | The pause lasts until the report's reply, which a large cluster holds until all have reported |
| 223 | 263 | 529 | The leader was late, and after 100 ms workers no longer expected the barrier | They wait 300 ms. The leader sends [fewer assignments](lane-balancing.md), and a worker's lagging lanes share reports. |

The causes are inferred, and the changes have not run on those machines.

## Small cuts

A nearly empty checkpoint cost the read side about 30 ms of processor time, mostly in wake-ups: each lane read an index and then its blocks. `TailCache` reads what a checkpoint has added to a blob once for the worker, up to 128 KiB. In `TransactionSizeTest`, eight lanes make one read for each epoch. The processor time was not measured again. Its first version completed a hit synchronously, which re-entered the stream and stalled the lane.
