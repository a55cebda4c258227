# Consumers and Kafka sinks read past order barriers

**Found by** independent model testers of the consumers, the Flink source and the Kafka sink.

**Symptom.** After an embedded application restarted with another number of writers, or a topic gained partitions, 251 of 1,000 keys reached a consumer's two readers with their older row last. A Kafka sink in the default mode reordered 748 of 2,000 keys, and a Flink table in `upsert` mode kept 3,351 stale rows. Nothing reported an error.

**Cause.** `OrderBarriers.getLastReadableEpoch` listed the sinks that wait, so every new kind of sink passed barriers by default.

**Fix.** Every unsharded sink waits. A consumer's only reader does not, because it gets the epochs in order. It can therefore store a position behind a barrier that it has not committed, and its parallel successors would wait for that barrier while they locate their start. So a poll names the epoch up to which it reads no row (`skipped_epoch`). The status names the vnodes whose commit the readers wait for.

**Rejected.** Declaring `KEY_ORDER` for these sinks misses the stored ones, and refuses ordinary sources. A sharded `append` sink still does not wait, because one unavailable shard would stall all.

**Cost.** The tasks of an unsharded `append` sink meet at each barrier, so a stopped task holds the others there. Parallel readers that never commit wait forever. One optional field in `PollLogRequest`. Barriers were taken to be rare, which is [wrong for applications without state](barriers-slow-append-sink.md).

**Test.** `OrderBarrierTest`; the scenarios `order-barriers` and `consumer-barriers`, with three planted faults.
