# A Valkey replacement with another column list forgot the versions

**Symptom.** An independent model tester of the Valkey sink selected one more column before the version. Late rows overwrote 250 newer hashes, and revived 250 deleted keys.

**Cause.** A state holds the version column's index, and counted as empty under another one.

**Fix.** The name of the states' hash identifies the column, so the index is ignored.

**A renamed column.** An independent model tester of that fix replaced `revision` by `revision AS version`, and late rows won again. The filter now also reads the field and the states of each name under which a predecessor on that prefix stored the same column of the log. Another tester renamed it back after a delete, and the first name's outdated state won; without a hash, a state that says that the key exists is now passed over. A third tester left an older delete under the first name, which hid the newer one; of two deletes, that of the later epoch now counts (`SuccessionTest.takesTheLaterDeleteWhenAVersionColumnGetsItsFormerNameBack`).

**A reused name.** That tester also read that a query may give the former name to another column, whose value then counted as the version: 2000 in that field made the sink skip version 12. Where the job's sinks have stored different columns under a name, its field now counts only if the state under that name has the same version.

**Cost.** Two more pipelined `HGET` for each key and former name; not measured.

**Test.** `SuccessionTest.keepsVersionsAndDeletesWhenTheVersionColumnMoves`, `keepsVersionsAndDeletesWhenAQueryRenamesTheVersionColumn`, `takesNoOtherColumnUnderAFormerNameForTheVersion`
