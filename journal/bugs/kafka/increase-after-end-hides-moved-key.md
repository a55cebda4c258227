# An unmeasured lag counted as none

**Found by** an independent model tester of the Kafka source. A job with an end got an order barrier at a partition increase while older records were unread, and 100 of 100 keys ended stale.

**Cause.** Only a job without an end, and with a sink that checks key order, reads the high watermarks after its fetches. The unset sum was read as "caught up".

**Fix.** A measured sum is never below the saved offsets. If it is, `PartitionIncrease` adds the barrier only when no record of the former partitions is unread, or the source keeps its own check. `SourceState` now has the sinks' requirements, so that other jobs keep their barrier.

**Cost.** Such a job, whose producers have resumed before the update, needs `sink accept-order`.

**Test.** `OrderBarrierTest.addsABarrierAfterAnEndOnlyIfNoRecordIsUnread`.
