# A producer moved keys without a growth, or after the watch

**Found by** models that reviewed the handling of partition growth.

**Symptom.** The producers changed from murmur2 to CRC32 while the sink was paused, and 831 of 2,000 keys ended stale with no error (f5ba216e, three workers).

**Cause.** Keys were compared only at the submission and for 11 minutes after a growth's `job update`.

**Fix.** `PlacementCheck` saves in each offset which standard hash has placed the partition's records, once enough distinct keys have matched that chance is below 2^-32 for each hash. A later mismatch proves nothing, because a second producer may write other keys. So it only starts a `KeyMoveWatch` on that worker, from 500,000 offsets before the record. If that finds a key in two partitions, all partitions of the worker stop, the stop is saved in their offsets, and `job update` orders the records behind a barrier. After a watch without a moved key, 100,000 records must match before the next one. For a sharded sink, the first record of a partition that was empty at the submission starts a watch too; that covers a growth under a custom partitioner.

A worker whose partitions show no mismatch goes on, because its records all look right and readers exchange nothing. If it saves a key's later record, `job update` refuses, whether the earlier one is unread or saved. In the second case a row may be stale already, and the error asks for a reload of the moved keys.

**Gaps and regressions of the first version**, from an independent model tester:

| Symptom | Fix |
|---|---|
| A restart ended the watch, and 764 of 2,000 keys ended stale | The triggering record and the watch's end are saved in the offset |
| `job update` cleared the stop although both records were saved, and 30 of 50 keys ended stale | It scans the watch's saved records, and refuses until `accept_loss` is raised |
| The stop survived a recreated topic | The mark names the recreation too |
| A false stop at moves from before `sink add --from latest` | The watch looks back only to the timestamp of the partition's first matching record; replaced in `kafka-watch-start-by-timestamp.md` |
| A false stop at a growth that a job of format version 2 had passed | Such a job's watch starts at the other partitions' ends |

**Failed attempt.** A permanent watch needs no hash. With its limits of time and records removed, one reader took 6.2 to 7.5 s for 4 million records in place of 1.1 to 1.4 s, and every worker pays that for the whole topic. It then passed a key in two partitions, because its table was full. A table without a limit grows with the keys, and one that evicts them misses a move of an evicted key, whose first row a paused sink may still lack.

**Cost.** One hash for each record of a job that needs key order. One reader of 4 million records of about 30 bytes took 1,177 to 1,592 ms (median 1,448) in place of 1,054 to 1,389 ms (median 1,074), in six alternating runs at a load average of about 80. A mismatch costs one watch. More fields in offsets of format version 4.

**Still open.** Records without a record key, a custom partitioner, a partition with too few keys (32 with 2 partitions, 11 with 8), and a moved key whose earlier record precedes the watch. For a sharded sink under a custom partitioner: new partitions that already had records at the submission. In each case a reader's own records equal those of unrelated keys, so only the permanent watch could tell.

**Test.** `PartitionerChangeTest`, `KeyOrderTest.stopsAShardedSinkAtAKeyThatMovesIntoAPartitionThatWasEmpty`. Expected failures: `LateKeyMoveTest.expectedFailureProducerMovesAKeyAfterTheWatch`, `KeyOrderTest.expectedFailureKeyMovesForAShardedSinkUnderACustomPartitioner`.

The tests of the table's five fixes fail on the code before af10a08e. `recreatedTopicEndsTheStop` fails there in its setup, and at its own assertion if only the recreation is removed from the mark.
