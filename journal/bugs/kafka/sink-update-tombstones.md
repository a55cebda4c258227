# The Kafka sink wrote tombstones for plain updates

**Symptom.** An independent model tester of the Kafka sink wrote the first halves of 2,000 updates and then the second halves. The topic got 713 tombstones.

**Cause.** The sink held one retracted key for each vnode, and gave it up at the vnode's next other key.

**Fix.** The Kafka and Valkey sinks share `UpdateBeforeFilter`, which pairs by key over the transaction. Above 1 MiB of unpaired keys it partitions the rest of the transaction into temporary files, so the heap is bounded and the result is the same.

**What remains.** An `append` sink still writes a tombstone if a checkpoint divides an update. At that checkpoint these two logs are equal, and need different results:

| Log | Right result |
|---|---|
| `UPDATE_BEFORE` of key 1, the checkpoint, and no further row of that key, as after a key change or a `HAVING` | A tombstone |
| `UPDATE_BEFORE` of key 1, the checkpoint, and `UPDATE_AFTER` of key 1 in any later epoch | No tombstone |

The writer has seen the same calls in both, so the requirement that makes it refuse such a cut for `upsert` would also refuse the first log, which this mode documents. Holding the key for one epoch would be a time window, and would keep the tombstone from an idle job. The requirement was tried on real processes. It refused the divided update, and also a checkpoint with a whole key change, which the present code delivers as a record and a tombstone. So it would stop running jobs at their next key change, and was dropped. The time window was not built.

**Cost.** 1 MiB more for each connection, and a copy of each key and value. The tombstone of a changed key now ends its transaction. Not measured.

**Test.** `UpdatePairingContract`, `UpdateBeforeFilterTest`. The divided update is the expected failure `KafkaSinkTest.writesNoTombstoneForAnUpdateThatACheckpointDivides`.

**One cause was our own.** Flink's operators emit both rows of an update in one call, so an aligned barrier cannot divide them. But our DataStream source emitted one row in each call, and only its SQL form held an `UPDATE_BEFORE` for its successor. In 0.6.0 both do, so a job that copies one log into another divides no update whose rows are adjacent in their vnode. Test: `RecordEmitterTest`. What remains needs an application that stages between the two rows, a source of its own that emits them separately, or unaligned checkpoints.

**Two more options,** by reasoning only. Counting both kinds of row tells a key change from a divided update, but only in a writer of all vnodes, and not from a filter that drops the `UPDATE_AFTER`, as `HAVING` does. Holding the row in Flink's state and releasing it after a timeout would refuse nothing, but would delay every key change and filtered update for all sinks of the log, and make a record depend on a time window. Neither was built. Mode `upsert` has the writers' check, for topics whose consumers must never see such a tombstone.
