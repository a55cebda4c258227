# Sharding after a partition increase stored keys twice

**Found by** an independent model tester of upgrades and commands. The runbook's procedure left 811 of 2,000 keys in two shards.

**Cause.** Rows are moved by `_vnode`, which is that of their last write. The increase had given their keys other vnodes.

**Fix.** `ShardLayout.checkStoredVnodes` refuses a new sharded, keyed sink whose tables may have a row from before `StoredJob.findLastMoveEpoch`: the last barrier, the start of the vnode offsets, the last epoch with unproven key order, or the last of an external job's former key mapping. SQL sinks compare `_epoch`, and others must be empty. If Kafka may have moved keys without a barrier, every row counts. The successor of a sharded sink is exempt, because no key can move under one.

**Rejected.** Computing each row's present vnode needs the producer's partitioner and key bytes, which a table does not have.

**Cost.** Such a table stays in one shard until its keys are written again, or is loaded again. The check may scan it.

**Test.** `ReplayGuardTest.shardsNoRowsFromBeforeABarrierThatHasMovedKeys`, `SavedOffsetsTest.reportsMovedKeysAfterAPartitionIncreaseThatNoBarrierNeedFollow`.
