# Sharding is refused for a partition increase before all rows of the table

**Found by** an independent model tester of the runbook. An `increment` sink was added `--from latest` after an increase, and could later not be sharded without `--allow-replay`. Release 0.4.0 accepted that, with exact sums. It comes from [the check of stored vnodes](reshard-after-partition-increase.md).

**Cause.** Without a sink that needs key order, an increase leaves no barrier, so no epoch bounds the rows with former vnodes.

**Rejected.** The epoch in which the job discovers the partitions is no bound: a job with a lag saves records from before the increase after it. A barrier at every increase could hide an overtaken tombstone from a later versioned sink.

**Fix.** The update of `partitions` restarts the placement claims, which every job keeps, and records its epoch as the last that may not meet `KEY_ORDER`. If the claims still share a rule, that rule has placed every later row under the new count, so only a table with earlier rows is refused. A record from before the increase that is saved after the update empties the claims, and every filled table is refused, as is right for one that may have that record.

**Cost.** One more stored option. An increase that an earlier release has declared stays refused.

**Tests.** `KafkaTopicChangesIT.shardsATableWhoseRowsAllFollowAPartitionIncrease`, the former expected failure, and `SavedOffsetsTest.reportsMovedKeysAfterTheUpdateOfAnIncreaseOnlyIfALaterRecordIsMisplaced`.
