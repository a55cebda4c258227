# `last` keeps the value of a retracted row (open)

**Found by** a model's audit of the record. A group gets the values `first` and `second`, and the second row is deleted. `last` stays `second`, as the manual says, although no row has that value.

**Why it stays.** Take another log whose first value is `other`. Before the delete, both tables have the same row and the same progress, and the log has released both inserts. After it, they need different values. So a fix must store every live value of every group. A stop, as for `min` and `max`, would also hit each update, whose `UPDATE_AFTER` may follow only in a later transaction. Neither was built.

**Test.** The expected failure `SqlGroupingContract.removesTheValueOfARetractedRowFromLast`.
