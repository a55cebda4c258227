# A failover stopped a new Valkey sink on a filled prefix

**Symptom.** An independent model tester of the Valkey sink promoted a replica that lacked all writes of a second job. That job's sink stopped with missing progress, instead of delivering its 3,000 rows again.

**Cause.** Any key of the prefix counted as a row of the sink.

**Fix.** A sink records itself before its first row. So the keys are not its own if it has no record, and another writer has a record and progress. A claim that finds no progress where the log expects some no longer stores a record, which would hide that evidence from the other sink tasks.

**Cost.** None.

**Test.** `SuccessionTest.takesTheKeysOfAnotherJobForItsOwnOnlyIfMetadataWasDeleted`
