# A schedule for Kafka fetches

## First: a shared period (0.5.0)

A source that kept up fetched each producer batch alone. With a sink that needs key order, it then asked every broker for the metadata of all partitions. One worker sent 1,150 TCP segments a second to three brokers.

A partition that was read to its end was then fetched every fifth of the checkpoint interval, and at least every 50 ms. Above 32 partitions, a broker confirms the count by describing the last partition and its successor. With both, a broker used 1.1 cores for 18 workers and 300,000 rows/s, where it had used 0.35 for three workers. `fetch.min.bytes` was rejected untried, because the responses of different brokers then arrive at different times.

## Then: one fetch ahead of each flush

At 17,000 rows/s the fetch threads were still a one-core worker's largest cost, and nearly all of it was fixed.

| Option | Verdict |
|---|---|
| The source predicts the flush, and fetches 5 ms earlier | A prototype, for one job. It saved 1,500 ns a row and aged rows by 10 ms. A fetch that misses the flush costs its rows a whole interval. |
| **The worker calls the source, and flushes when the rows are polled** | Chosen. The flush's measured lead then includes the fetch. |
| The same, and the barrier does not wait | Not built. After a pause of the worker, the prefetch and the barrier fire together, and a whole epoch's rows would miss it. An unannounced barrier would need a second schedule. |

So a barrier waits up to 50 ms for its prefetch. The source gives a broker 25 ms, and then neither awaits it nor relies on rounds for it until it is faster. Rounds in between keep the last one near 1 MiB, whatever the interval; the measured interval, and `Source.setCheckpointInterval`, are gone. An idle topic has long polls. The writers of one job on a worker share a round if they ask within 10 ms. A worker with one core has one consumer in place of two.

## Measurements

One worker on one core, 6 brokers with 4 partitions, Avro at 17,000 rows/s, PostgreSQL and two Valkey shards. The servers share 5 further cores. Each run warms up for 48 s and verifies every key. The machine's load average was 30 to 120.

@TABLE@

**A wrong step.** The flush's lead is a fixed 5 ms above its estimate, which a prefetching source pays in every row's age: the newest row was 33 ms old at the barrier, against 28 in 0.5.0. Dropping the margin and halving the limit of the lead gave 28, and 21 once [no fetch waited for a confirmation](kafka-slow-broker.md). But at 200,000 rows/s the fetch and its polls take longer than that limit, and the median checkpoint rose from 12 to 19 ms. The limit is as before again, and only the margin is gone.
