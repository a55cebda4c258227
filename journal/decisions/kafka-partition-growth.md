# Key order when a topic gains partitions

## Problem

A key that moves to another partition moves to another vnode, and lanes deliver vnodes in any order. With a paused sink, v=1 for 1,000 keys, a growth from 2 to 3 partitions and then v=2, the release was reported to leave 192 keys at v=1. `KafkaTopicChangesIT` confirmed that it saves the later rows with no error.

Two things are needed: no record from after the growth may be saved unnoticed, and the operator needs a way on. The options below were judged by counterexamples, not by measurement.

## Stopping in time

| Option | Verdict |
|---|---|
| Stop when split discovery finds the partition | Wrong. For up to 5 s, keys that moved between two old partitions pass. |
| Check each record's key with murmur2 | False stops with any other partitioner, and blind to records without a Kafka key. |
| After each response with records, ask the same broker for the partition count | Chosen. One round trip for each response, and only for sinks that need key order. |

The expected count is the length of `start_offsets`, which the release stored too. I first wrote that only the controller could expose a broker whose metadata lags. That was wrong: a producer learned the count from some broker, so the reader now asks up to five others too, on second connections. One that is silent for 1 s is left out.

## Going on

Kafka records neither the time nor the offsets of a growth. If the job was behind, the unread records hold both versions of a key, so draining the sinks once is not enough.

| Option | Verdict |
|---|---|
| Cut all partitions at the first timestamp of a new partition | My first guess, and wrong: the first moved record may go to an old partition, and producers switch up to 5 minutes apart. |
| Merge all partitions into one split | Ends parallel reading, and needs the same drain. |
| Stages: merge by timestamp, cut before the first key that appears in a second partition, drain, repeat | Chosen. It needs no knowledge of the partitioner and uses the schema's key. |

`job update` plans the stages, because only the command sees all offsets and whether the sinks have drained. A real merge would deadlock on the shared fetch buffer, so the cut is computed as a minimum over keys, which does not depend on the order of arrival.

Costs: each stage scans the unread records again, and producers that write one key under different counts for minutes cause many stages. Timestamps that are wrong between two old partitions cannot be detected. A `version_column` avoids both.

## A growth before the submission

The first check sampled 32 MiB. A moved key behind 40 MB in each partition passed it. Writing that test showed a worse case that needs no size at all: v=1, growth, submission, v=2. No key is in two partitions at the submission, and 492 of 1,000 keys ended stale in PostgreSQL. The last stage of `job update` had the same hole.

| Option | Verdict |
|---|---|
| Check each record's hash against earlier counts as it is read | A partitioner that routes a few keys specially fits some earlier count by chance. It also stops the *old* record, when the new one may be saved already, and no stage can repair that. |
| Refuse a topic whose youngest partition starts late | A false stop for any sparse or backfilled topic |
| Read all keys at submission | Chosen: it refuses only with two records as evidence. Keys spill to files by hash, because passes over hash ranges are quadratic. It ends early when a standard partitioner explains the records. |
| An order barrier at the submitted end offsets | Chosen for keys that move later. It reuses the end-of-input phase: the splits end there, and the same Raft command removes the option and reopens the input. It costs one generation, and needs no operator. |

A sharded sink cannot use a barrier, so there the partitioner's evidence refuses the job. With a custom partitioner and no moved key yet, nothing shows the growth.

The check of 3M distinct keys in 1.9 GB of JSON raised `job submit --dry-run` from 1.6 s to 5.3 s (one run, 8 threads, a busy machine).
