# A Valkey replacement with another column list forgot the versions

**Symptom.** An independent model tester of the Valkey sink selected one more column before the version. Late rows overwrote 250 newer hashes, and revived 250 deleted keys.

**Cause.** A state holds the version column's index, and counted as empty under another one.

**Fix.** The name of the states' hash identifies the column, so the index is ignored.

**Cost.** None.

**Test.** `SuccessionTest.keepsVersionsAndDeletesWhenTheVersionColumnMoves`
