# The Kafka sink met three limits of its brokers

**Found by** an independent model tester of long-running jobs.

| Symptom | Cause | Fix |
|---|---|---|
| With `timeout: 90s` and `transaction.max.timeout.ms` of 60 s, the sink never resumed after a restart. | `Admin.fenceProducers` sends the call's timeout as a transaction timeout (KAFKA-16047). | After that refusal the sink fences with its own `transaction.timeout.ms`, which the brokers must accept anyway. Always using it would give a sink with short transactions too little time to fence. |
| With 256 partitions a batch had 1.1 records, and the topic took 4.4 times the space. | Each open batch takes its whole 64 KiB of a buffer of 4 MiB, and a full buffer sends every batch at once. | `batch.size` is at most half of the buffer's share of a partition, and `linger.ms` is 100. A commit flushes, so no consumer waits longer. A larger buffer would take the worker's heap in proportion to the partitions. |
| Under a quota, the error said that the brokers did not answer. | Records expire with a plain timeout. | The error, and the status of a slow call, name the producer's `produce-throttle-time-max`. |

**Test.** `BrokerLimitTest`.

**Measured.** A backlog of 300,000 rows of 20 bytes into one broker, on six cores of a machine whose other cores were busy. Three runs each, alternately.

| Partitions | Release | Seconds | Records in a batch | Stored MB |
|---|---|---|---|---|
| 8 | 0.5.0 | 2.1, 1.7, 1.7 | 178 to 257 | 9.9 to 10.1 |
| 8 | Fixed | 1.8, 2.0, 1.8 | 1,010 to 1,042 | 9.7 |
| 256 | 0.5.0 | 9.4, 8.4, 7.6 | 1.1 to 1.2 | 43.7 |
| 256 | Fixed | 4.9, 2.9, 2.7 | 34 to 45 | 11.3 to 11.6 |
