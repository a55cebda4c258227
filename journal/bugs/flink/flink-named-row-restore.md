# A changelog of named `Row`s failed every restore within an update

**Found by** an independent model tester of the Flink fixes. The released jar has it too.

**Symptom.** After one task manager kill, every restart failed with "Accessing a field by name is not supported in position-based field mode". No row was wrong.

**Cause.** A serializer that Flink restores from its snapshot has no field names, and the held records went to the user's selector and mapper as it had read them.

**Fix.** The present serializer copies each restored record.

**Cost.** One copy of the held records at a restore.

**Test.** `HeldRecordStateTest.restoresTheFieldNamesOfRows`, which fails without the copy.
