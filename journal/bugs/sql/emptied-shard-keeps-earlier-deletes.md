# After a TRUNCATE, a shard kept the deletes of an adopted key table

**Found by** a model that read [the fix for one shard](../log/fewer-vnodes-hides-reloaded-rows.md); the test reproduced it with a prepared key table.

**Symptom.** A sharded job kept the deletes of a job with more vnodes. After `sink remove`, `TRUNCATE` and `sink add`, the sink took the key table over, and so ignored reloaded rows.

**Cause.** A live key outside the shard's vnodes counted as another shard's. But the vnode of an earlier job's entry does not show its shard.

**Fix.** If the key table was taken over from another job and has such a key, the sink stops until it is renamed or dropped.
Counting that key as this shard's would lose the deletes of a shard that its sink has emptied after a change of shards.

**Cost.** A second scan at that first claim, and one statement by the operator.

**Test.** `PostgresSuccessionContract.asksForTheAdoptedKeyTableOfAnEmptyShardWithAKeyBeyondItsVnodes`, which failed before the fix.
