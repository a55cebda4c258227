# The Kafka sink wrote tombstones for plain updates

**Symptom.** An independent model tester of the Kafka sink wrote the first halves of 2,000 updates and then the second halves. The topic got 713 tombstones.

**Cause.** The sink held one retracted key for each vnode, and gave it up at the vnode's next other key.

**Fix.** The Kafka and Valkey sinks share `UpdateBeforeFilter`, which pairs by key over the transaction. Above 1 MiB of unpaired keys it partitions the rest of the transaction into temporary files, so the heap is bounded and the result is the same.

**Not chosen.** An `append` sink still writes a tombstone if a checkpoint divides an update. The requirement that makes writers refuse such a cut for `upsert` also refuses the lone `UPDATE_BEFORE` of a key change, which this mode documents. Holding the key in the progress until a later epoch would keep a key change's tombstone from an idle job. Neither was built.

**Cost.** 1 MiB more for each connection, and a copy of each key and value. The tombstone of a changed key now ends its transaction. Not measured.

**Test.** `UpdatePairingContract`, `UpdateBeforeFilterTest`. The divided update is the expected failure `KafkaSinkTest.writesNoTombstoneForAnUpdateThatACheckpointDivides`.
