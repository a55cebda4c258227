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

## `52545344`: columnar parsers, planned barriers, Valkey's transaction

This host was slower, so only the ratios compare with those above.

| ns a row | 0.5.0 | `52545344` | Ratio of the medians |
|---|---|---|---|
| Product | 17,683; 18,140; 18,701 | 14,316; 13,730; 14,892 | 0.79 |
| PostgreSQL | 12,036; 12,856; 12,748 | 9,911; 9,282; 10,155 | 0.78 |
| Valkey | 13,283; 14,270; 14,074 | 10,468; 9,775; 10,833 | 0.74 |
| **Total** | 43,002; 45,266; 45,524 | 34,695; 32,787; 35,881 | **0.77** |
| Valkey's freshness p99, ms | 252; 247; 259 | 216; 213; 239 | |
