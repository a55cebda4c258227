# A replay waited forever at an order barrier that the sink had passed

**Found by** an independent model tester of upgrades, by reading. A test of the coordinator's state reproduced it; it was not run on real processes.

**Cause.** An `append` sink of 0.4.0 does not wait at barriers, so its options can change while one vnode is before a barrier and another after it. A replay stops each vnode at that position until all have reached theirs. The second vnode waited at the barrier for the first, which waited for the second.

**Fix.** During the replay of an unsharded sink, a barrier waits only for the vnodes that still have rows to replay. A sink that has always waited has no such end before a barrier, so its order is unchanged.

**Cost.** None outside a replay.

**Test.** `ReplayBarrierTest`
