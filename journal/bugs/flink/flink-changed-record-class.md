# A restore within an update committed wrong rows after a field was renamed

**Found by** an independent model tester of the Flink fixes. The released jar has it too.

**Symptom.** A savepoint held 200 `UPDATE_BEFORE` records, and the next jar renamed a field of their class. 200 of 300 sums ended wrong, with no error.

**Cause.** Flink takes a renamed POJO field for one removed and one added, and does not compare Kryo classes. The records were mapped to columns only after the restore.

**Fix.** The state has a digest of the records' rows and one of their type and their classes' fields. If Flink migrates the type, or the fields differ, the rows must be the same, or the start fails with the way on. A failure to read the records gives the same error.

**Rejected.** Comparing the rows at every restore would refuse each failover of a mapper that adds the present time.

**Limits.** A savepoint of an earlier release has no digests. A Kryo class inside another record is not compared.

**Cost.** Each held record is mapped once more at each checkpoint. Not timed.

**Tests.** `HeldRecordStateTest.keepsTheValuesOfAChangedPojo` and `refusesAKryoClassWhoseKeyFieldHasChangedPlaces`. Their first versions failed without the comparison. [Stored column values](flink-swapped-tuple-fields.md) have since replaced the digests.
