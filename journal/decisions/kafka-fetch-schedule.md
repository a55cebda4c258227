# A schedule for Kafka fetches

A source that kept up fetched each producer batch alone. With a sink that needs key order, it then asked every broker for the metadata of all partitions. One worker sent 1,150 TCP segments a second to three brokers, which extrapolates to 46,000 requests a second for each broker with 120 workers.

**Chosen.** A partition that is read to its end is fetched again at a shared time, every fifth of the checkpoint interval and at least every 50 ms. One that is behind is fetched at once. Above 32 partitions, a broker confirms the count by describing the last partition and its successor (`DescribeTopicPartitions`). Any other answer, as from a broker before 3.8, returns to the full metadata, so the check is as exact as before.

It costs up to that fifth in freshness. The two changes were not timed separately. With both, a broker used 1.1 cores for 18 workers and 300,000 rows/s, where it had used 0.35 for three workers.

**Rejected, untried.**

- `fetch.min.bytes` with a short wait batches too, but the responses of different brokers then arrive at different times, and each needs its own check.
- One fetch just ahead of each flush is cheaper still, but a fetch that misses the flush costs a whole interval.

The worker measures the interval between barriers, because `job set` changes it without a new assignment.
