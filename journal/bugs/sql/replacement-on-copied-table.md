# A replacement on a copy of its table brought deleted keys back

**Found by** a model that read the code; the tests reproduced it.

**Symptom.** A `version_column` table was copied to another name, or renamed, dumped and restored. After `sink add --replace`, older rows of deleted keys were inserted.

**Cause.** Neither the name nor the id matched the predecessor's table, so the sink began a new key table. Only a removed sink counted as a candidate in that case.

**Fix.** A replaced sink of another table counts too, if that table is gone or the new one has a row. The sink stops until the former key table is renamed or dropped.
It does not rename it by itself, because the new table may have been loaded from elsewhere. A replacement into an empty table starts anew, as before.

**Cost.** One statement by the operator for a versioned replacement into another table with rows in the same database.

**Tests.** `SqlSuccessionContract.asksForTheKeyTableOfAReplacedSinkOnlyIfItsTableMayBeACopy` and `PostgresSuccessionContract.asksForItsKeyTableAfterARenameAndARestore`, which failed before the fix.
