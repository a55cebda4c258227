# An order barrier hid a move behind an unfetched record

**Cause.** Only a partition's own reader recorded that it was behind. If it had not fetched between a move and a partition increase, the update added a barrier, after which the older record won. The source's check had the same gap for a record that is misplaced under the old count and correct under the new one.

**Attempt, reverted** (commit "Record the topic's end offsets before an order barrier"). After each fetch, `EndOffsetProbe` reads all high watermarks of the topic, and only then do the brokers confirm the partition count. The offset stores their sum. The watermarks after the newest saved record are at or above every saved offset, so equal sums prove that all older records are saved. Otherwise the update adds no barrier, or, under the source's check, first scans the unread records for a misplaced key. The sum follows the fields that release 0.3.0 reads.

**Rejected by reasoning, not built.** A barrier at the recorded watermarks needs all of them in every offset, which is quadratic in the partition count. Record timestamps are an inference.

**Cost.** One more round trip for each fetch of a job that needs key order; it is not timed. A job whose producers ran during the increase gets a barrier less often. A partition without a leader gives an unknown sum, which counts as behind until the fetcher's next records replace it.

**Result.** All 415 tests of the module passed, and 21 of 22 system tests. In that one run, at a load average above 100, `KafkaTopicChangesIT.movedKeysEndAtTheirLastVersionAfterARestoreToBeforeTheIncrease` stopped at a key in two splits. It adds partitions without waiting for the job, so the update probably omitted the barrier. By reading, the race exists without the attempt too, which widens it; that was not measured. A barrier at the recorded watermarks, in place of none, may avoid the stop. The bug is open.

**Several topics.** The barrier covers all topics, but only the sums of a topic that has gained partitions are compared. Another topic that is busy is always behind, so comparing its sums would stop ordinary jobs. Comparing keys reads the whole history, and misses deleted records. Neither was built. A barrier for a subset of the splits would be exact within each topic. `OrderBarrierTest.addsNoBarrierIfAnotherTopicHasOvertakenARecord` is the expected failure.

**Tests that passed with the attempt.** `KeyPlacementTest.addsNoBarrierIfAnUnfetchedRecordWasOvertaken` and `refusesTheSourceCheckIfAnOvertakenRecordMatchesTheNewCount`.
