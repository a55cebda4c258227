# Cost of the correctness fixes

`bin/epochlog bench --rate 2000000 --warm-up 10s --duration 15s --json`, alternately for `f5ba216e` and `c9ac5f74`, on an otherwise idle 32-core virtual machine whose host was busy in the first pair. Every run verified its rows.

| | `f5ba216e` | `c9ac5f74` |
|---|---|---|
| Thousand rows per core-second | 468, 532, 544 | 466, 527, 550 |
| Checkpoint p50, ms | 34, 28, 22 | 35, 27, 26 |
| Longest checkpoint, ms | 46, 37, 30 | 64, 39, 32 |

The cost per row is within the noise. The longest checkpoint was higher in each pair, by 2 to 18 ms.

This covers the generator, the log and the digest sink. The fixes to the other connectors were not timed, nor was saturation.
