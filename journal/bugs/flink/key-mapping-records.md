# The record of key mappings missed moved keys, and refused unchanged ones

Scenarios on a Flink cluster, with embedded applications and two PostgreSQL shards, showed the first five cases. The last two came from reading `KeyMappings`, and unit tests confirmed them.

| Case | Result | Cause |
|---|---|---|
| A run without state has another maximum parallelism, and it or its predecessor has `withUncheckedKeySelector()` | 1,492 rows for 1,000 keys in a sharded `upsert` | Trust in the selector also skipped the comparison of the key group counts. |
| A savepoint that only empty epochs follow is restored, with a selector that matches no formula | Every checkpoint was refused | That start sets `may_move_keys`, which counted as a loss of the compared keys. |
| A sharded sink is added before the first row of such a selector | The same | Every formula matches an empty epoch, so the log demanded one of them. |
| A sharded sink is added while an embedded application with its own mapping is idle after a restart | The sink was accepted, and the application's next checkpoint refused | The empty epoch counted as a proof. |
| Several writers with `VnodeMapper` are restored as one, which passes no vnodes | `writeRow` threw | The check of the ranges ignored that both use one function. |
| A new run prepares its second checkpoint before the first is committed | A changed selector was accepted | Only the first checkpoint has `may_move_keys`. |
| A log has rows of 0.3.0, and a later Flink run has recorded its formula | A changed selector or maximum parallelism was accepted | The exemption covered recorded mappings too. |

The log now ignores the proofs of empty epochs, and compares key group counts whenever both are known. Compared keys continue within one checkpoint chain, because the chain's Flink state holds them.

Ignoring empty epochs alone would have removed an order barrier. An embedded application that changed its ranges and began with an empty checkpoint got its barrier only from the apparent change of the mapping. So every change of the ranges now adds one.

## A refusal that stays

A fault load cancelled a Flink job that had begun checkpoints and completed none. The next submission had no state, and was refused until it used `withDiscardPendingCheckpoint()`. The sink could accept it when all recorded `_metadata` files are absent. That was not built, because a checkpoint directory that only the job manager sees would then turn a safe refusal into a loss.
