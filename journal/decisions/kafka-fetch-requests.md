# Fetch requests in place of Kafka's consumer

## Problem

`KafkaConsumer` hides two things that the source needs.

- **Sizes.** A poll is limited in records, not bytes. On the release, `KafkaMemoryIT` ended workers with `OutOfMemoryError` for 8,000 zstd records of 300 KB, and for 50 jobs with 60,000 records of 1 KB.
- **Why an offset was skipped.** A marker, an aborted record and a cleaned record look alike, so compaction lost increments and deletes silently.

## Options

| Option | Verdict |
|---|---|
| A small `max.poll.records` | Not built. Only 1 bounds memory, and a response still exceeds `fetch.max.bytes` for a large batch. |
| Treat any gap as a loss if `cleanup.policy` is `compact` | Not built. False stops on transactional topics, and blind without `DescribeConfigs` or after the policy is reverted. |
| Own fetch requests on Kafka's `NetworkClient` | Chosen |

In an uncleaned log the batches cover every offset, so a gap is exact evidence. The reflection for the topic id is gone, since a fetch names the id. The price is about 900 lines, and classes of kafka-clients that are not its stable API; an upgrade that changes them fails to compile. Fetch sessions are not used, so each request lists all its partitions.

## Memory

The selector's `MemoryPool` gets a response's size before its body is read. One reservation covers the response and its decoded chunks, so nothing that is held waits for a second grant. A record above the decoding allowance ends the response, and the next fetch reserves more.

Two failures on the way:

- Over TLS a reader hung after 35 of 200 rows. A grant that arrived during a poll let a muted channel allocate from buffered bytes, and the selector never unmutes such a channel. The pool's state is now fixed for each poll.
- Streaming decompression alone passed the zstd input, but the 50 jobs still exhausted the heap while the worker gave the source no account.

## Which gaps stop a job

Stopping at every gap would stop each healthy `upsert`. Kafka keeps a tombstone for `delete.retention.ms` after its first cleaning, and never cleans beyond the last stable offset. So each saved offset has the time at which the reader last caught up, and a gap is safe within the retention after it. A stop is saved too, so raising the retention does not clear it.

Gaps from before the job are harmless except to `increment`, so the submission counts them. A later removal among them is noticed only when the count is exceeded, which may be at a later gap.

## Speed

`benchmarks/run-connectors kafka`, alternately, at a load average of 11 to 65 on 32 cores. Medians in ms of three invocations, with the share of the bare consumer's speed.

| Records | Release | Fetch requests |
|---|---|---|
| 4,000,000 | 1,829, 1,930, 1,840 (144%, 139%, 130%) | 1,976, 2,028, 1,707 (135%, 133%, 147%) |
| 1,000 | 14.6, 7.7, 7.4 (89%, 94%, 94%) | 7.9, 6.1, 6.7 (105%, 110%, 110%) |

Single runs of the large input range from 1,399 to 2,660 ms, so a difference of a few percent would not show. The benchmark has an unlimited account and no sink that needs key order.
