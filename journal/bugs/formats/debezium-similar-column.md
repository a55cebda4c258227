# A column named like the key made each delete invalid

**Found by** an independent model tester of the connectors.

**Symptom.** With the columns `id` and `_id`, the first delete stopped the partition.

**Cause.** The target for the old key had only key columns, so `_id` matched `id` loosely.

**Fix.** A partial target ignores the other columns' fields by name.

**Cost.** None.

**Test.** `ConnectRecordTest.deletesOnlyTheRowThatTheRecordKeyNames`.
