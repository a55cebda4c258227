# A run without its predecessor's state moves keys without a barrier

Found by an independent model tester of the Flink sink and the embedded writer. After the documented change of writer ranges, a rewind left 279 of 1,000 keys stale. A Flink start without state or unchecked had the same gap.

**Cause.** Only Kafka sources recorded order barriers.

**Fix.** The first checkpoint after `fetchLastCheckpoint`, a Flink start without state or an unchecked restore adds a barrier, so no wait for the backlog is needed.

Not fixed: a barrier cannot help a sharded sink, since the key changes its shard. Writers of different `LogClient`s share only their cuts, so a check would need every key in each cut, and in the checkpoint to outlast a restart; a sample missed one row in 300,001 (`../../decisions/flink-changelogs.md`). The same bound applies after a client's first million keys. No summary of bounded size can replace those keys: if one writer puts all its keys in one vnode and another all of its own in a second, the check must decide whether two sets are disjoint. That needs a message linear in their size, even with a small probability of error. Flink avoids this only because its sink computes the vnode.

**Cost.** Sinks with key order and one shard wait for their slowest lane, and commit, once for each such start. In the first version a sink passed only one barrier for each `commit_interval`, and one stopped shard held up the others; an independent model tester found both (`OrderBarrierDelayTest`).

**Test.** `CheckpointOwnershipTest.startWithoutStateAddsAnOrderBarrier`; the expected failure is `ChangelogModelIT.writersOfTwoClientsRefuseAKeyInTwoVnodes`.
