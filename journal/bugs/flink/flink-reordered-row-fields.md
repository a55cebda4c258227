# A restore within an update committed wrong rows after a `Row`'s fields were reordered

**Found by** an independent model tester of [the fix for named rows](flink-named-row-restore.md), which caused it.

**Symptom.** The job finished with 200 of 300 sums wrong. The released jar fails instead.

**Cause.** Flink does not compare a `Row`'s field names, and the class is the same, so the restore compared no rows. The copy gave the old values the new names.

**Fix.** The digest covers the description of the stream's type, which has the names, also of nested rows.

**Savepoints of 0.2.0.** They have no digest, and their serializer's snapshot has no field names, so nothing shows the change. At first only the changelog said to restore them with the former type. Now their held records are refused without `withUnchangedRecordType()` (`refusesReorderedFieldsForTheTypedStateOfEarlierReleases`). A state without records, or of a type without fields, needs no option.

**Cost.** None.

**Test.** `HeldRecordStateTest.refusesRowsWhoseKeyFieldHasChangedPlaces`, which failed before the fix. [Stored column values](flink-swapped-tuple-fields.md) have since replaced the digest.
