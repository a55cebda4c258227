# An order barrier hid a move behind an unfetched record

**Cause.** Only a partition's own reader recorded that it was behind. If it had not fetched between a move and a partition increase, the update added a barrier, after which the older record won. The source's check had the same gap for a record that is misplaced under the old count and correct under the new one.

**Fix.** After each fetch, `EndOffsetProbe` reads all high watermarks of the topic, and only then do the brokers confirm the partition count. The offset stores their sum. The watermarks after the newest saved record are at or above every saved offset, so equal sums prove that all older records are saved. Otherwise the update adds no barrier, or, under the source's check, first scans the unread records for a misplaced key. The sum follows the fields that release 0.3.0 reads.

**Rejected by reasoning, not built.** A barrier at the recorded watermarks needs all of them in every offset, which is quadratic in the partition count. Record timestamps are an inference.

**Cost.** One more round trip for each fetch of a job that needs key order; it is not timed. A job whose producers ran during the increase gets a barrier less often. A partition without a leader gives an unknown sum, which counts as behind until the fetcher's next records replace it.

**Several topics** need [another check](barrier-covers-other-topics.md).

**Tests.** `KeyPlacementTest.addsNoBarrierIfAnUnfetchedRecordWasOvertaken` and `refusesTheSourceCheckIfAnOvertakenRecordMatchesTheNewCount`.

**First reverted.** `KafkaTopicChangesIT.movedKeysEndAtTheirLastVersionAfterARestoreToBeforeTheIncrease` stopped its sink once, on an overloaded machine. It added partitions without waiting for the job. By reading, an unread row then follows the barrier, and meets its key's move, with or without this fix. That was not reproduced without the fix. The test now waits.

**Sharded sinks** refuse a partition increase, so their jobs send no probe. With 120 workers and 400 partitions, each round of fetches would have looked up 48,000 offsets.
