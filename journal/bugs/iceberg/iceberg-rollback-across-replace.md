# An Iceberg rollback to before a replacement lost the predecessor's rows

**Found by** a model's review of the code.

**Symptom.** The successor's progress read as none, whichever of its predecessor's commits were rolled back, so `sink rewind`
would deliver only the successor's rows again.

**Cause.** The progress was stored under the successor's own id, and counted from the replacement.

**Fix.** A replacement in the same table [inherits](../sql/replace-then-failover.md) its predecessor's positions, and continues the
progress under the id of the table's first sink. The compare-and-set on that progress also orders the commits of both.

**Cost.** A worker of the previous release would not find the progress, and stops with "progress is missing".

**Test.** `TableHistoryTest.showsAReplacementARollbackIntoTheRowsOfItsPredecessor`.
