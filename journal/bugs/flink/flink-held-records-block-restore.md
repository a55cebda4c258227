# A Flink changelog job could not restore with one more column

**Found by** an independent model tester of the Flink sink.

**Symptom.** After `flink stop` and `job add-column`, a job of `Row` with one more field failed every start with a `StateMigrationException`. It took one earlier checkpoint within an update, so the same upgrade passed in a short test. No row was lost.

**Cause.** `UpdatePairer` registered its held records with the serializer of the user's type. Flink keeps such a state and checks its serializer, also once it is empty.

**Fix.** `HeldRecordState` stores the records as bytes, with their serializer's snapshot, and nothing without records. It opens the typed state of an earlier release once, empties it, and never opens it again. Records of an incompatible type fail the start with the way on.

**Limits.** A savepoint within an update, or one of an earlier release that has the typed state, must first be restored with the former type.

**Cost.** The held records are serialized in the synchronous part of a checkpoint, where Flink copied them before. Not timed.

**Test.** `HeldRecordStateTest`.
