# `upsert` passed compacted records that it needed

**Found by** an independent model tester of the connectors and an independent model tester of the Kafka source.

**Symptom.** With `version_column`, 500 of 500 keys ended at a lower version. With Debezium, 29 deleted rows stayed under `tombstones: skip`, and 50 wrong rows under `full_before` with another key.

**Cause.** `GapPolicy` assumed that the last record of a Kafka key is all that `upsert` needs.

**Fix.** These three cases stop at a gap that follows the submission, as `append` does. The requirement for `version_column` is derived from the sink's options and not stored: a stored one would miss existing sinks, and would keep their replacements from inheriting progress. Debezium's last event of a key is the source's row, so a version changes nothing there.

A coarse record key is in `kafka-coarse-record-key.md`. Three cases stay open. With `tombstones: delete`, a removed record may have had another key in its value than its record key; the topic then equals one in which it had the same. A `delete.retention.ms` that is lowered and restored while the job fetches nothing cannot be detected: "key 1, its tombstone, key 2" under the short retention and three versions of key 2 under the long one both leave one record at offset 2 and the same configuration, and Kafka serves no history of a configuration. A job of 0.1.0 saved no time at which it had caught up, and record timestamps belong to the producers, so its first gap stops it even within the retention.

**Cost.** Such a job needs `accept_loss` if the cleaner overtakes it.

**Test.** `MissingRecordsTest`, which has the open cases as expected failures.

**Two failed attempts,** each run against a broker with `MissingRecordsTest`.

| Attempt | It fixed | It broke |
|---|---|---|
| Stop at a gap unless the same reader has reached the partition's end within the retention | The retention that was lowered and restored during a pause | A job that is resumed behind the cleaner under an unchanged retention, as after any recovery with a backlog: `upsertPassesAGapOnceItsKeyComesFromTheRecordKey` and `upsertWithDeletingTombstonesPassesAGapWhileRecordKeysNameTheirRows`. The only way on was `accept_loss` and a reload. |
| Pass a gap only if the key comes from `$key` | The removed record that contradicted its record key | The second of those tests, an ordinary compacted topic with its key in the value |
