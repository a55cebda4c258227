# A new keyed sink never started through a pool of one session

**Found by** an independent model tester of the SQL sinks.

**Cause.** The first claim compares shard lists, and opened a connection to every shard for that, including its own. The claim held the pool's only session, so it waited for itself.

**Fix.** `SqlShardRegistry` uses the claim's connection for the claim's shard.

**Cost.** None; a first claim opens fewer connections.

**Test.** `PostgresSessionTest.startsAKeyedSinkThroughAPoolOfOneSession` failed before the fix.

**Open.** An independent model tester of the fix gave each of several shards a pool of one. A first claim also reads the other shards, and the task that has claimed first keeps its shard's only session, so the others never start. No fix was tried. The expected failure is `PostgresSessionTest.startsAShardedSinkThroughPoolsOfOneSession`.
