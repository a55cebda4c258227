# A new sharded sink opened many connections

**Symptom.** An independent model tester of the time bounds counted 2,020 sessions before a sink with 20 shards delivered.

**Cause.** Every sink task ran the checks of the whole sink, with a new connection for each visit to a shard.

**Fix.** The leader lets the first task claim before the others (`ClaimAdmission`), and then at most 32 at a time. The order affects only the cost: a later task skips a check only on a fact that it reads in the first shard.

| Check | Skipped if |
|---|---|
| Shard lists | Its own shard has the complete registration, and the first shard has the sink's progress |
| Other clusters' input | The first shard has committed rows, and a record of the same input without a pending check |

The second check now compares the previous writers of all shards with every shard, and not only pairs with its own, so that one pass covers them.

| Option, rejected by reasoning | Why not |
|---|---|
| Skipping the second check after a claim without rows | Another cluster fences such a claim and goes on. It may have read this task's shard before its record, so both would write. |
| One connection to each shard for the whole check | Every sink task would hold all shards at once, which can fill a server. |
| Sharing the check within a worker | It stays quadratic. |

The tester's sink then ran after 217 sessions. With 80 shards it ran after 797 sessions and 15 s; the report has 5,124 sessions and no row after 36 s.

**Limits.** While the first shard has no rows, the first task of each other shard still visits every shard once. A new sink still waits for a shard that is down: that shard may hold another sink's rows of the same input, or none, and nothing else shows which.

**Tests.** `OwnershipTest.startsAShardedSinkWithAFewConnectionsForEachShard`, `SqliteShardOwnershipTest.readsOnlyTheFirstShardOnceTheSinkHasRowsThere`, `ClaimAdmissionTest`
