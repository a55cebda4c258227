# `last` keeps the value of a retracted row (open)

**Found by** a model's audit of the record. A group gets the values `first` and `second`, and the second row is deleted. `last` stays `second`, as the manual says, although no row has that value.

**Why it stays.** Take another log whose first value is `other`. Before the delete, both tables have the same row and the same progress, and the log has released both inserts. After it, they need different values. So a fix must store every live value of every group. That was not built.

**Failed attempt.** A build stopped at each `DELETE` with a value of `last`, as for `min` and `max`, and let updates pass. In `QueryModelIT` it stopped a grouped sink in the first epoch of an ordinary changelog. The evaluator does not see the stored value, so it also stops at the deletes of older rows, which change nothing. And the only way on, `retractions: ignore`, falsifies the query's counts and sums.

**Test.** The expected failure `SqlGroupingContract.removesTheValueOfARetractedRowFromLast`.
