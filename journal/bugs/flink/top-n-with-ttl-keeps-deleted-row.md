# With a state TTL, the SQL sink dropped a Top-N's delete

**Found by** an independent model tester of the fix for [displaced rows](top-n-keeps-displaced-rows.md). No release has the bug.

**Symptom.** A key expired in Flink's state, returned as a second insert, and was deleted. The table of a Top-2 kept it as a third row.

**Cause.** The generator counted replaced rows, and skipped as many retractions. An expired row never gets one.

**Fix.** The generator stores the replaced rows. With `table.exec.state.ttl`, or a stored plan, whose TTL it cannot see, a retraction belongs to the row whose values it has. If it equals both the current and a replaced row, or neither, the current row's kind decides: a Top-N retracts late only after an `UPDATE_AFTER`, or behind a join.

**Rejected.** Comparing values without a TTL too. A late retraction with `CURRENT_TIMESTAMP` can equal the current row, and the count is exact there.

**Open.** A key that returns as an `UPDATE_AFTER` or behind a join, with its expired values or a nondeterministic column, has the changelog of a move between ranks. It is a known issue.

**Cost.** A replaced row stays in the state until a retraction of its key. Not measured.

**Test.** `SqlRetractionIT.topNWithStateTtlDeletesAKeyThatWasInsertedAgain`.
