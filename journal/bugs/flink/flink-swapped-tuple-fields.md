# A restore within an update committed wrong rows after two fields of a `Tuple` were swapped

**Found by** an independent model tester of [the fix for reordered rows](flink-reordered-row-fields.md), by reading. The test below then showed it.

**Symptom.** A savepoint holds `UPDATE_BEFORE` records. The next jar swaps two fields of one type in a `Tuple` or `RowData`, reorders an enum that Kryo writes, or changes a nested Kryo class. An `increment` sink retracted the wrong amounts, with no error.

**Cause.** Neither Flink nor a digest of the type sees such a change, and the records were mapped to columns after the restore.

**Fix.** The state has each held record's column values, and they replace those of the restored record. The record still selects the subtask, so the start fails if it gives another key or operation. This replaces both digests, and a renamed field outside the key no longer needs a refusal.

**Rejected.** Comparing the rows at every restore refuses a mapper that adds the present time. Comparing them after the mapper's bytecode has changed misses the enum. Storing only rows and their vnodes separates the halves of an update after a corrected key selector.

**Limit.** A savepoint of an earlier release has no values. `HeldRecordStateTest.refusesReorderedFieldsForTheTypedStateOfEarlierReleases` is the expected failure.

**Cost.** The state has each held row a second time. Not timed. Other records pass one more null check.

**Tests.** `ChangelogModelIT.heldRecordsKeepTheirValuesIfARestoreChangesTheMeaningOfTheirFields` gave -72 for 5 without the fix. `HeldRowsTest` covers the column types. In `HeldRecordStateTest`, the renamed POJO field now expects the stored values in place of a refusal.
