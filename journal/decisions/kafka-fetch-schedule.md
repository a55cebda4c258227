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

Each column is one run, in this order, and not the three alternating ones that a firm result needs. Cells with two values have two steps of that run, of 10 or 15 s.

| | 0.5.0 | Prefetch | With the halved lead | And background confirmations |
|---|---|---|---|---|
| **1 s interval:** TCP segments/s to the brokers | 1,002; 986 | 258; 260 | 263; 262 | 142; 141 |
| Fetch threads, ns a row | 3,784; 4,296 | 968; 1,066 | 1,142; 1,055 | 692; 559 |
| Whole worker, ns a row | 12,819; 12,995 | 9,252; 9,527 | 11,761; 9,995 | 10,427; 6,819 |
| Offer to barrier, p50 / p99 ms | 549 / 1,038 | 540 / 1,030 | 532 / 1,022 | 523 / 1,013 |
| **100 ms interval:** segments/s | 1,597; 1,655 | 344; 350 | 342; 355 | 95; 99 |
| Fetch threads | 11,222; 11,383 | 1,661; 2,018 | 1,777; 2,147 | 1,024; 1,012 |
| Whole worker | 31,684; 30,617 | 16,466; 19,248 | 18,213; 21,290 | 19,102; 15,525 |
| Offer to barrier | 78 / 138 | 83 / 136 | 80 / 138 | 71 / 122 |

The whole worker includes 1,100 to 5,700 ns of compilers, and the last column also has other changes of that day. Of its 6,819 ns, the fetch takes 559, parsing and encoding 1,299, and sink tasks 1,531. The target of 3,500 is missed. At 200,000 rows/s on three large workers, the prefetch alone gained nothing measurable: a round of 1 MiB is then due about as often as before.

**A wrong step.** The flush's lead is a fixed 5 ms above its estimate, which a prefetching source pays in every row's age: the newest row was 33 ms old at the barrier, against 28 in 0.5.0. Dropping the margin and halving the limit of the lead gave 28, and 21 once [no fetch waited for a confirmation](kafka-slow-broker.md). But at 200,000 rows/s the fetch and its polls take longer than that limit, and the median checkpoint rose from 12 to 19 ms. The limit is as before again, and only the margin is gone. That the limit was the cause is an inference, and this last state has not been timed.

## The cost of a row

One reader of a backlog of 1.5M Avro rows, with the check of placement and the nodes' JVM options. Three alternating runs on a busy machine.

| | Reader, ns a row | Garbage, bytes a row |
|---|---|---|
| Before | 745; 774; 580 | 1,025 |
| One loop over a plan of the fields (`AvroFieldPlan`) | 768; 653; 690 | 1,025 |
| And batches through a window, with shared chunk buffers | 881; 682; 680 | 947 |
| And no copies for the placement check | Not timed | 716 |

**No gain in time shows above the noise.** The profile had `readLong` as the largest leaf, which suggested the calls. The loop still takes 15 ns a field, a third of it in `RowBuilder`'s setters. It stays because it also covers booleans, bytes, timestamps, nulls and ignored fields. [Columnar parsers](columnar-parsers.md) followed.

One reader then converted over a million Avro rows/s, or 600,000 to 900,000 of JSON, before their encoding.
