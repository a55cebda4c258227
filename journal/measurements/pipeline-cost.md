# The whole pipeline's cost on a quiet machine

```sh
bin/epochlog bench --json --input kafka_avro --valkey-shards 4 --rate 200000 --key-count 5000000 \
  --warm-up 60s --duration 25s --checkpoint-interval 100ms
```

Each commit ran three times, alternately with release 0.5.0, on 32 otherwise idle cores. Every run verified its rows. The target is half of the release's total.

## `b4055fdf`: writer groups, scheduled fetches, Valkey's merge in the worker, updates by row id

| ns a row | 0.5.0 | `b4055fdf` | Ratio of the medians |
|---|---|---|---|
| Product | 19,244; 14,974; 14,765 | 14,640; 13,794; 14,481 | 0.97 |
| PostgreSQL | 13,859; 11,969; 11,868 | 8,656; 8,263; 8,321 | 0.70 |
| Valkey | 14,424; 13,235; 13,149 | 10,449; 9,632; 9,980 | 0.75 |
| **Total** | 47,527; 40,178; 39,782 | 33,745; 31,689; 32,782 | **0.82** |
| Valkey's freshness p99, ms | 2,729; 232 to 234 | 241; 263; 237 | |
| Valkey's bytes a card | 220 | 150; 153; 145 | |

The host was busy during the release's first run. The workers took about 11,000 ns a row in both versions, the coordinators 1,800 and the blob nodes 1,550.
