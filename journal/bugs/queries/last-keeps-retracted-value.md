# `last` keeps the value of a retracted row

**Found by** a model's audit of the record. A group gets the values `first` and `second`, and the second row is deleted. `last` stays `second`, as the manual says, although no row has that value.

**Why no result is right.** Take another log whose first value is `other`. Before the delete, both tables have the same row and the same progress, and the log has released both inserts. After it, they need different values. So a fix must store every live value of every group. That was not built.

**Failed attempt.** A build stopped at each `DELETE` with a value of `last`, as for `min` and `max`, and let updates pass. In `QueryModelIT` it stopped a grouped sink in the first epoch of an ordinary changelog. The evaluator does not see the stored value, so it also stops at the deletes of older rows, which change nothing. And the only way on, `retractions: ignore`, falsifies the query's counts and sums.

**Fix in 0.6.0.** `retractions: check` stops at such a `DELETE`, as the failed attempt did, but `retractions: trust` is now the way on, which keeps counts and sums exact. It still stops at the delete of an older row. An update stops if its two rows are adjacent, and the second is filtered, has a null or belongs to another group. The model tests use `trust`, because their oracle keeps retracted values.

**Open.** An `UPDATE_BEFORE` at the end of a batch, or before another key's row, passes. Its `UPDATE_AFTER` may follow in the next commit, so a stop would depend on where batches end, and the evaluator cannot hold a row back.

**Tests.** `QueryEvaluationTest.rejectsTheDeleteOfAValueOfLastUnlessRetractionsAreTrusted` and `acceptsAnUpdateOnlyIfItReplacesTheValueOfLast` failed before the fix.
