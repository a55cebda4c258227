# Sharding is refused for a partition increase before all rows of the table

**Found by** an independent model tester of the runbook. An `increment` sink was added `--from latest` after an increase, and could later not be sharded without `--allow-replay`. Release 0.4.0 accepted that, with exact sums. It comes from [the check of stored vnodes](reshard-after-partition-increase.md).

**Cause.** Without a sink that needs key order, an increase leaves no barrier, so no epoch bounds the rows with former vnodes.

**Open.** The epoch in which the job discovers the partitions would be no bound: a job with a lag saves records from before the increase after it, and the later sink gets them. A right answer needs the old partitions' end offsets at the increase, and the start offsets of every sink. Neither is stored. The refusal stays, because the bug that it prevents stored keys twice, and its override is exact here.

**Test.** The expected failure `KafkaTopicChangesIT.shardsATableWhoseRowsAllFollowAPartitionIncrease`.
