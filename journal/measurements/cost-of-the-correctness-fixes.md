# Cost of the correctness fixes

`bin/epochlog bench --rate 2000000 --warm-up 10s --duration 15s --json`, alternately for `f5ba216e` and `c9ac5f74`, on an otherwise idle 32-core virtual machine whose host was busy in the first pair. Every run verified its rows.

| | `f5ba216e` | `c9ac5f74` |
|---|---|---|
| Thousand rows per core-second | 468, 532, 544 | 466, 527, 550 |
| Checkpoint p50, ms | 34, 28, 22 | 35, 27, 26 |
| Longest checkpoint, ms | 46, 37, 30 | 64, 39, 32 |

The cost per row is within the noise. The longest checkpoint was higher in each pair, by 2 to 18 ms.

The same command on an idle 32-core machine, three alternating pairs, after the later fixes:

| | `f5ba216e` | `580f9d45` |
|---|---|---|
| Thousand rows per core-second | 611, 650, 674 | 617, 647, 615 |
| Checkpoint p50, ms | 19, 25, 21 | 22, 23, 21 |
| Longest checkpoint, ms | 32, 247, 166 | 35, 180, 34 |

The ratio of the medians is 0.95, and the ranges overlap; three pairs cannot tell that from noise. Every run verified its rows.

This covers the generator, the log and the digest sink. The fixes to the other connectors were not timed, nor was saturation.
