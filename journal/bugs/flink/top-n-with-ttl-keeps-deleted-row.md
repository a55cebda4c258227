# With a state TTL, the SQL sink dropped a Top-N's delete

**Found by** an independent model tester of the fix for [displaced rows](top-n-keeps-displaced-rows.md). No release has the bug.

**Symptom.** A key expired in Flink's state, returned as a second insert, and was deleted. The table of a Top-2 kept it as a third row.

**Cause.** The generator counted replaced rows, and skipped as many retractions. An expired row never gets one.

**Fix.** The generator stores the replaced rows. With `table.exec.state.ttl`, or a stored plan with a TTL, a retraction belongs to the row whose values it has. If it equals both the current and a replaced row, or neither, the current row's kind decides: a Top-N retracts late only after an `UPDATE_AFTER`, or behind a join.

**Rejected.** Comparing values without a TTL too. A late retraction with `CURRENT_TIMESTAMP` can equal the current row, and the count is exact there.

**Second fix.** A Top-N emits a move and its late retraction in one call, so with aligned checkpoints both precede the same barrier. If the Top-N is the last stateful operator, an ambiguous retraction is therefore late only if its key was replaced since the last barrier.

**Third fix.** Every stored plan counted as having a TTL, so one without lost a moved key whose nondeterministic column repeated. `QueryNodes` now reads the TTLs from the plan's nodes. `SqlRetractionIT.storedTopNWithoutStateTtlKeepsAMovedKeyWithANondeterministicColumn` failed before.

**Open.** A key that returns as an `UPDATE_AFTER`, with its expired values or a nondeterministic column, and leaves before the next barrier, has the changelog of a move between ranks. Both are `-U(x) +U(k) -U(k) +U(y)`: either `k` displaces `x` and is displaced by `y`, or `x` is deleted and the others move up. Only the boundary of the Top-N's call separates them, and no operator after it sees that. Behind a join, or with unaligned checkpoints, the barrier proves nothing.

**Cost.** A replaced row stays in the state until a retraction of its key. Not measured.

**Test.** `SqlRetractionIT.topNWithStateTtlDeletesAKeyThatWasInsertedAgain`, `topNWithStateTtlRemovesAKeyThatReturnedBeforeTheLastCheckpoint`, and the expected failure `topNWithStateTtlRemovesAKeyThatReturnedSinceTheLastCheckpoint`.
