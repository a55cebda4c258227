# Exact checks of key order and of compaction gaps in the Kafka source

## Problem

Release 0.3.0 guarded key order with twelve classes: a scan of the history, a partitioner that each partition learned from 32 keys, two kinds of 11-minute watch, and stages that ordered moved keys by their timestamps. Five expected-failure tests showed what they missed: a move outside a watch, a move to a worker whose own records all fit, wrong timestamps, a sharded sink under a custom partitioner, and a partition increase that only a silent broker knew of. A sample of record keys guarded compaction gaps, and had two such tests.

## The placement check

A key is in one partition if one function of the schema's key gives the partition of every record. That takes two facts: one partitioner for all partitions, and one spelling of the record key. `42` and `042`, or two Avro schema ids, decode to the same key and have different hashes. So comparing the decoded record key with the row, which was the first plan, is not exact. `KeyLayoutReader` instead finds the key columns' encodings in the record key, and hashes all other bytes. A spelling that it does not know becomes part of that hash, and fails the check.

The hard part is an empty topic, which is how the main job starts. Nobody knows the partitioner then.

| Option | Why it lost |
|---|---|
| An option `partitioner`, by default murmur2 | librdkafka users get a stop and a manual step, also in stored sharded jobs |
| Each partition keeps the partitioners that fit its own records | Partition 0 can keep murmur2 and partition 1 CRC32, with one key in both. That was the open bug. |
| Each worker samples all partitions | With two partitions, one record fits a wrong partitioner half of the time. Workers sample at different times, and retention changes the sample. |
| A command that stores the partitioner in the job | It needs the new feature level, so a sharded job would stop during an upgrade, and each change restarts the writers |
| **A claim in each offset, agreed through a checkpoint** | Chosen |

A partition proposes a smaller set of rules in its offset, waits until a checkpoint has it, and reads the other partitions' claims from that checkpoint. The request for that exists in 0.3.0. It costs one checkpoint interval at a partition's first record, and at most a few more. The claim follows the fields that 0.3.0 reads, so a cluster can go back.

The first version let a partition adopt the rules that all claims of the checkpoint shared, to save later rounds. That looked harmless, since it only removes rules. But fewer rules admit more records, and the seeded test of the protocol saved one key from two partitions at seed 484. Without the adoption, 200,000 seeds pass.

A sample remains at the submission, but only to choose between two exact checks. An empty topic gets the sink's, since the source's would stop a custom partitioner.

On one thread, converting a JSON record with six integer columns took 361 to 377 ns without the check and 451 to 532 ns with it, in five alternating runs of 3 million records on a busy machine. The check copies each key for the hash, and has not been optimized. The sample and the partitioner check of 0.3.0, which it replaces, were not timed.

## Barriers

The sink's check excuses every move across a barrier, so a wrong barrier hides a wrong row.

**After a partition increase** the barrier is at the saved offsets, which all precede the increase. A barrier at the end offsets of the time of the update was rejected: from 4 to 6 partitions, moved keys' new records are in old partitions too, and a job that had caught up would stop. There is no barrier if a partition knew of unread records, or if the job had read past the increase.

That rests on the stop at the increase. It asked five brokers and gave up on a silent one after 1 s. Now it asks all, and waits until a silent broker is fenced. The price is a pause of all partitions for `broker.session.timeout.ms` when a broker crashes. A mark for unconfirmed records in the offset would avoid the pause, but needs a scan of keys at the update. [Release 0.6.0 does that](kafka-slow-broker.md).

**After the history** the barrier was first deleted, because brokers do not report their end offsets at one instant. Three reproduction scripts then showed that a topic that gained partitions before the job had worked without a manual step. `HistoryEnd` now reads the end offsets three times, and uses the second if no key between the first and the third is in two partitions.

## What stays open

A producer moves a key without a partition increase, the job saves its later record, and the topic gains partitions before the reader of the earlier record has fetched again. Under the sink's check, the barrier hides that move. The job sees a saved record in one old partition and an unread one in another, exactly as after an ordinary increase from 4 to 6. Withholding the barrier for moves between old partitions would close the case, and stop that ordinary increase. With several topics, the same holds for a key that is in two topics at the time of the barrier.

### A failed attempt: the sum of the end offsets

After each fetch, the reader asked every leader for its end offsets, and saved their sum in the offset. All ends would have made a checkpoint grow with the square of the partition count. The ends after the job's last fetch are at least the saved offsets. So equal sums prove that every unread record is newer than every saved one, and the update added a barrier only then.

That closed the case for one topic, and `KeyPlacementTest`, `TopicChangesTest`, `KafkaKeyOrderModelIT` and `KafkaOperationsModelIT` passed. But one of two cases of `KafkaTopicChangesIT.movedKeysEndAtTheirLastVersionAfterARestoreToBeforeTheIncrease` ended in a false stop, in a single run on an overloaded machine, without a control run. It adds a partition directly after writing records. The likely cause is that equal sums are sufficient but not necessary: unread records withhold the barrier although nothing has overtaken them.

The change was not kept. It also added an untimed round trip to each fetch, counted a job as behind after a fetch during a leader election, and did not cover a second topic. A next attempt needs each partition's end, so that the barrier can be placed there, instead of being withheld.

## Compaction

No check of the remaining records shows which keys the removed ones had. So an `upsert` passes a new gap only if its key columns come from the record key. At first that was the only case. A load test then stopped an ordinary job: a compacted topic with tombstones, and the key in both the value and the record key. With `tombstones: delete` the record key already names the row, so such a job passes too, and `RecordKeyCheck` compares both keys in every record after the gap. A coarse record key fails at the record that survived. What this trusts is that no removed record contradicted its own record key.

The tombstone horizon is saved only in the time of Kafka's controller. A reader without that clock keeps a horizon on its own clock in memory, which ends with the reader.
