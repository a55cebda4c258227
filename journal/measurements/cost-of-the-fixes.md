# Cost of the fixes of 0.5.0

Several fixes touch the row or barrier path. They were timed together, at `13b88fd1` against 0.4.0 (`ef07d24c`). No difference exceeds the spread of the runs.

## Method

Each commit's archive ran both commands three times, alternately, on an idle machine with 32 cores (AMD EPYC). Every run verified its rows.

```sh
bin/epochlog bench --duration 15s --json --actors 400 --rate 2000000
bin/epochlog bench --duration 15s --json --input kafka_json
```

| Load | Figure | 0.4.0 | `13b88fd1` |
|---|---|---|---|
| Generator, 2 million rows/s | Product's CPU, ns for each row | 1,692, 1,497, 1,490 | 1,497, 1,427, 1,564 |
| | Longest checkpoint, ms | 151, 23, 35 | 24, 34, 29 |
| Kafka to grouped PostgreSQL, 200,000 rows/s | Product's CPU, ns for each row | 10,413, 9,604, 9,695 | 10,013, 10,038, 10,296 |
| | PostgreSQL's CPU, ns for each row | 10,110, 9,311, 9,505 | 9,233, 9,342, 9,366 |
| | Longest checkpoint, ms | 32, 40, 26 | 55, 42, 26 |

The median CPU time of the Kafka load is 3.5% higher, which three runs do not resolve.

## Not measured

Saturation, catch-up, failover, the Kafka and Valkey sinks, versioned upserts, Flink, consumers, and the fixes after `13b88fd1`.
