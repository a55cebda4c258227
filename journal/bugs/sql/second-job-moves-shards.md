# A second job sent keys to other shards of the same tables

**Found by** an independent model tester of the connectors.

**Symptom.** A job continued another's sharded `upsert` tables after a growth, or with both of its topics at once. They had 1,308 rows in place of 800.

**Cause.** A key's shard follows from its split's index and the split count at the submission. The replay guard compared only offsets.

**Fix.** The replay guard refuses a keyed, sharded sink whose tables another job has filled under another count of splits, vnodes or shards. The first version ran only at `job submit` and ignored the order of `topics`, as an independent model tester of the fix pointed out; it now runs at `sink add` too, and compares that order.

**Cost.** `--allow-replay` skips this check too.

**Test.** `ReplayGuardTest.refusesASecondJobThatSendsKeysToOtherShards`; `KeyOrderTest.findsATopicThatASecondJobListsAtAnotherIndex`.
