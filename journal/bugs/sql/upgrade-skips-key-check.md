# The key check read nothing for a job of 0.1.0

**Found by** an independent model tester of the operator's tools.

**Symptom.** `sink add` accepted an `upsert` sink for a grown topic, and 200 to 371 of 1,000 keys were stale.

**Cause.** The partition count was the length of the baseline's list of ends, which such a job lacks.

**Fix.** Without a baseline, the check reads every partition to its present end.

**Cost.** That scan.

**Test.** `KeyOrderTest.checksTheKeysOfAJobThatWasStoredWithoutABaseline`.
