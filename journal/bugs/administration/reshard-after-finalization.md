# Sharding after the start of vnode offsets stored keys twice

**Found by** an independent model tester of upgrades and commands. After a finalization, or the removal and return of a sharded sink, 11 of 20,000 keys were in two shards.

**Cause.** The offsets rotate the vnodes of added splits, and earlier rows keep their former `_vnode`.

**Fix.** The check of [the partition increase](reshard-after-partition-increase.md) includes `vnode_offset_epoch`.

**Cost.** Not measured.

**Test.** `FileKeyOrderIT.refusesAShardedSinkOnRowsFromBeforeTheVnodeOffsets`.
