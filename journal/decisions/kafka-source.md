# The Kafka source

Its own fetch requests have since replaced the consumer; see [kafka-fetch-requests.md](kafka-fetch-requests.md).

## Problem

An actor may not block, a job may have 400 actors and hundreds of partitions, and Kafka's consumer hides two faults: it reads on in a recreated topic, and it takes a dead broker for an idle one.

## Who owns a consumer

| Option | Verdict |
|---|---|
| A consumer for each actor, polled with no timeout | Not built. Connections grow with actors times brokers, and creating a consumer blocks. |
| Shared consumers that pause full partitions | Not built. The consumer keeps the fetched data of a paused partition, so memory grows with partitions. |
| Shared consumers with one byte budget, which stop polling when it is used | Chosen |

The budget causes no lasting head-of-line blocking, because one scheduler drains all actors of a worker, and a stopped partition drops its queue. Fetch threads only decompress and copy; JSON is parsed on the actors' threads.

## A recreated topic

The consumer does not say which topic id a record came from. A request for the id after every poll would cost a round trip for each 2,000 records. But the consumer can change ids only in a metadata update, and it tells a deserializer of those. So the id is checked after a poll that saw an update, before its records are released. A broker whose metadata is older than the whole deletion and creation could still answer with the old id.

The leader epoch is stored with each offset, so that the consumer detects a log that an unclean election truncated. A test presents an offset beyond the end of its epoch; a real unclean election needs several brokers.

## Assumptions about the consumer

Checked against the source of kafka-clients 4.4.0.

| Assumption | Result |
|---|---|
| `nextOffsets` passes transaction markers, aborted batches and compacted tails, even in a poll without records | Holds |
| `nextOffsets` carries the leader epoch | **Wrong** for a partition whose response is empty while another has records. The stored epoch was erased, so a later truncation could go unnoticed. A position is now taken only if it has advanced. |
| A `seek` with an epoch before the first metadata is validated before the first fetch | Holds |
| With `auto.offset.reset=none`, a missing offset and a truncation throw, and nothing resets | Holds |
| Such an exception names an assigned partition | **Wrong** for a truncation, which a later poll throws. It is now ignored unless the partition and offset are current. |
| Every change of metadata reaches a deserializer's `onUpdate` | Holds, for partial updates too |
| A deleted topic makes the consumer refresh its metadata and follow the name | Holds, hence the check of the id |

The source uses neither `wakeup` nor interrupts: a poll lasts at most 50 ms, and only the fetch thread touches its consumer.

## Secrets

Kafka's JAAS parser puts the token that it rejects in its exception, and for an unquoted password that is a part of the password. Such a failure gets a fixed message, and no Kafka exception is logged or chained.

## Timings

`benchmarks/run-connectors`, five alternating runs on a shared machine at a load average of about 60. Medians in ms, with the range.

| Records | Source | Bare consumer with the same parser |
|---|---|---|
| 4,000,000 | 1,945 (1,849-2,395) | 2,610 (2,200-2,786) |
| 1,000 | 33 (22-38) | 16 (13-20) |
| 1,000, with the id also checked before the consumer is created | 97 (71-109) | 28 (23-47) |

The source wins on the large input only because it fetches on other threads while it parses; CPU time was not compared. On the small input it pays for a second client, which checks the topic id. The earlier check was redundant and is gone.

### The start of a small input

A timeline of 1,000 records showed 2 ms to create the admin client before the consumer, and 5 ms for the id after the first poll. Now the admin client is created on another thread, and the id is requested from `onUpdate`, during the fetch. Together that took the source from 29 ms against 15 (51%) to 17 against 13 and 22 against 15, in five runs each.

With hundreds of runs, the JIT compiler speeds up both sides and the ratio is lower. One series, at a load average of 22, in one JVM:

| Consumers | Sleep after an empty poll | Id check | Source, ms | Bare, ms | Ratio |
|---|---|---|---|---|---|
| 2 (the default) | 2 ms (the worker's) | yes | 10.5 | 6.9 | 66% |
| 2 | 0.05 ms | yes | 5.9 | 4.5 | 77% |
| 1 | 2 ms | yes | 6.8 | 4.6 | 68% |
| 1 | 0.05 ms | yes | 5.5 | 4.5 | 82% |
| 2 | 2 ms | no | 5.6 | 5.1 | 91% |

So the miss is the second client, which the consumer's API forces because it hides the topic id, and the worker's poll interval. Sharing one admin client can gain no more than the third row does. Describing the topic by id saves one request, but older brokers do not support it. Neither was built, and the check stays: it costs a few milliseconds once, and prevents a silent skip.

### The id from the consumer's own metadata

The paragraph above was wrong that the second client is forced. The consumer holds the id in its `Metadata`, two private fields away. `TopicIdWatcher` reads it in each `onUpdate`, and every id seen is checked before a poll's records are released. This is stricter than before, because it checks the id that the fetch used, and not a later answer of a broker that may be stale. Only metadata without an id, as for a deleted topic, still asks the admin client, which is now created on first use.

| 1,000 records | Source, ms | Bare, ms | Ratio |
|---|---|---|---|
| An admin client for each consumer | 9.8 | 6.1 | 63% |
| The consumer's metadata | 10.2, 15.2, 15.0, 12.8 | 8.7, 13.8, 13.1, 11.0 | 85%, 91%, 87%, 86% |

The machine's load rose between the rows, so only the ratios compare. The price is reflection on `KafkaConsumer.delegate` and `ClassicKafkaConsumer.metadata` of the bundled 4.4.0. If an upgrade renames them, every test of the source fails; the check is never skipped. The worker's 2 ms poll is unchanged.

Each series, before and after, has a run of 213 to 224 ms. The probable cause is a consumer that starts before the reader has opened all its partitions, so that the later ones wait for `fetch.max.wait.ms`. That was not confirmed.

### Announcing input

Those ratios came from a busy machine, which slows both sides and hides a fixed delay. On an idle one the source reached 73 and 77%: its rows were in memory while the reader slept out its 2 ms. A worker does worse than that benchmark, because it doubles the sleep of an idle source up to 500 ms, so a burst waits that long.

| Option | Verdict |
|---|---|
| A shorter poll interval | Not built. Every idle actor would pay for it. |
| Wake the actor for every fetched chunk | Not built. A steady source would lose the sleeps that collect its rows into full buffers. |
| The reader announces input, and that ends at most 16 sleeps after each empty poll | Chosen |

A poll that announces input while it returns nothing does not renew the 16, so a reader cannot keep itself awake. False announcements from another thread still cost one poll each; the Kafka source announces only when its position advances. The benchmark now ends its sleep at an announcement, as a worker does; it does not model the limit of 16, which 1,000 records in 8 partitions do not reach.

| 1,000 records, alternately on an idle machine | Source, ms | Bare, ms | Ratio |
|---|---|---|---|
| Sleep of 2 ms | 7.3, 12.9, 10.9 | 5.5, 11.3, 9.7 | 76%, 87%, 89% |
| Announced input | 6.1, 5.8, 11.9 | 5.5, 5.3, 10.6 | 90%, 90%, 90% |

The host slowed down during the second pair. Large inputs did not change: 134, 168 and 133% before, and 132, 134 and 126% after. The gain for a burst in a running worker was not timed; `SourcePollingTest` shows the poll within 1 ms of simulated time.

## Buffers of large records

Writing the test for the release of a large record's buffers showed a second reference: the parser's input is a whole chunk, so an idle actor kept its last chunk, outside `buffer_size`. The parser is now also replaced after the last record of a large chunk. `RecordConverterTest` fails 2 of 3 cases without either release, and 1 without the new one.

## The keyed PostgreSQL sinks

One connection with 256 vnodes, 4 columns, an empty table at the start.

| Mode | Commits x rows | Sink | `COPY` and one merge | JDBC batch | Sink's speed against the best |
|---|---|---|---|---|---|
| `upsert` | 2 x 100,000 | 1,495 | 1,253 | 9,778 | 84% |
| `upsert` | 40 x 500 | 476 | 323 | 386 | 68% |
| `increment` | 2 x 100,000 | 2,050 | 1,487 | 9,394 | 73% |
| `increment` | 40 x 500 | 711 | 378 | 366 | 51% |
| `increment` as one `INSERT ... ON CONFLICT` | 2 x 100,000 | 1,838 | 1,537 | | 84% |
| the same | 40 x 500 | 541 | 375 | | 69% |

The bare clients record no progress and handle no retraction. The last two rows are an experiment that was not kept: a plain insert checks the table's constraints against the delta, so `CHECK (balance >= 0)` would reject a debit. It came back [with a fallback](sql-small-commits.md#increments).

## A way past a malformed record

At first a rejected record stopped its partition for good, and the advice was a new job with `start_offsets`, which nobody can get exactly right for the other partitions. A `skip` option loses data silently. A dead-letter topic needs a producer, write rights and a decision before the job starts, and is not atomic with the checkpoint. I chose one file per record, read only after a rejection: it works on a running job, can repair the row in its position, and matches how the file source is corrected. The price is one file per record, so a producer that sends thousands of bad records needs a script. Nothing was measured.
