# A versioned sink ignored keys that were created again after a tombstone and a barrier

**Found by** an independent model tester of upgrades. The finalization gave the keys of an added partition other vnodes. Keys that were written at version 5, deleted by tombstones and created again at version 1 stayed missing: 503 of 1,000 rows, without an error.

**Cause.** `KeyChange.compareAge` let a tombstone win by the version that it had taken, and consulted the order barrier only otherwise. A table with an inexact key never got the barriers.

**Fix.** A barrier between a delete without a version and any other change decides first, also for inexact keys. Such a delete also removes the changes before its barrier from the key's history. Otherwise a key that returns to its first vnode would meet its old version there.

**Cost.** Not measured.

**Test.** `SqlKeyOrderContract.restartsVersionsAfterADeleteWithoutAVersionAndABarrier`
