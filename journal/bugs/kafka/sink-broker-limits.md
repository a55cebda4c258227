# The Kafka sink met three limits of its brokers

**Found by** an independent model tester of long-running jobs.

| Symptom | Cause | Fix |
|---|---|---|
| With `timeout: 90s` and `transaction.max.timeout.ms` of 60 s, the sink never resumed after a restart. | `Admin.fenceProducers` sends the call's timeout as a transaction timeout (KAFKA-16047). | After that refusal the sink fences with its own `transaction.timeout.ms`, which the brokers must accept anyway. Always using it would give a sink with short transactions too little time to fence. |
| With 256 partitions a batch had 1.1 records, and the topic took 4.4 times the space. | Each open batch takes its whole 64 KiB of a buffer of 4 MiB, and a full buffer sends every batch at once. | `batch.size` is at most half of the buffer's share of a partition, and `linger.ms` is 100. A commit flushes, so no consumer waits longer. A larger buffer would take the worker's heap in proportion to the partitions. |
| Under a quota, the error said that the brokers did not answer. | Records expire with a plain timeout. | The error names the producer's `produce-throttle-time-max`. |

**Test.** `BrokerLimitTest`.
