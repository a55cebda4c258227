# The Kafka driver starved its own producers

With 400 producers, `run-kafka` failed its gate with rows 60 to 115 s late, while its checkpoints were short. Three properties of the driver kept a producer from catching up after the cold start:

1. After a commit that took over a second, the next barrier was already due, so the transaction had at most 1,024 rows. In one thread dump 319 producers were committing, 81 were waiting for a permit, and none was sending.
2. Each permit allowed 1,024 rows, whatever the producer's rate, so the producers of hot vnodes fell furthest behind.
3. A fair semaphore wakes one waiter at a time. In one dump 379 producers waited while one sent, with 12 permits.

So [kafka-baseline.md](kafka-baseline.md) was wrong to conclude that the limit on senders was not the cause.

One run each, with 30 s of warm-up and 10 s measured, on 32 heavily overloaded cores. The changes are cumulative, and the load differs between runs, so they do not give each change's gain.

| Driver | Offered rows/s | Load average | Rows saved at 20 s | Longest save delay |
|---|---|---|---|---|
| Release | 2M | 66-119 | 4.0M | stopped early |
| Overdue rows precede the commit; 16 polls for each permit | 2M | 50-122 | 17.7M | 43 s |
| Rows for each permit in proportion to the producer's rate | 2M | 172-130 | 11.7M | 34 s |
| A thread pool in place of the semaphore (kept) | 2M | 118-137 | 16.1M | 25 s |
| Release | 700k | 137-135 | 6.6M | 35.5 s, at 585k rows/s with checkpoints of at most 564 ms |
| Kept | 700k | 135-122 | 9.5M | 2.6 s, which passes; checkpoints of at most 1,425 ms |

No run at 2M rows/s passed on this machine, and none was made on an idle one. The cost of the first change is that a producer that is behind commits up to 10 s late, so overload now shows in checkpoint latency too. Latencies of the two drivers are not comparable.
