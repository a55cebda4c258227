# A new sharded sink opens many connections (open)

**Symptom.** An independent model tester of the time bounds counted 2,020 sessions before a sink with 20 shards delivered.

**Cause.** Every sink task runs the checks of the whole sink, with a new connection for each visit to a shard.

**Options.** None was built. Keeping one connection to each shard during the check would have every sink task hold all shards at once, which can fill a server. Sharing the check within a worker stays quadratic, and the retries of the waiting sink tasks would repeat the comparison of inputs. One sink task should run it for all, and record that in each shard.

**Test.** The expected failure `OwnershipTest.startsAShardedSinkWithAFewConnectionsForEachShard`
