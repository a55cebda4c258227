# A frozen blob node that was alone in its zone delayed checkpoints beyond 500 ms

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** 7 of 12 freezes gave checkpoints of 508 to 976 ms.

**Cause.** No standby can avoid such a node while it is healthy, so refused allocations kept the backoff at its maximum. The allocation in two zones then waited for it.

**Fix.** Each new suspicion ends the backoff once. Ending it at every request would spin in a cluster of three nodes.

**Cost.** None. The refused allocations continue, at most four each second for a writer.

**Test.** `BlobSwitchTest.leavesAFrozenReplicaWithoutTheBackoffOfRefusedAllocations`.
