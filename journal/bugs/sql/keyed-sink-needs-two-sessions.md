# A new keyed sink never started through a pool of one session

**Found by** an independent model tester of the SQL sinks.

**Cause.** The first claim compares shard lists, and opened a connection to every shard for that, including its own. The claim held the pool's only session, so it waited for itself.

**Fix.** `SqlShardRegistry` uses the claim's connection for the claim's shard.

**Cost.** None; a first claim opens fewer connections.

**Test.** `PostgresSessionTest.startsAKeyedSinkThroughAPoolOfOneSession` failed before the fix.
