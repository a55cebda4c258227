# A changed writer count added a needless order barrier

**Found by** an independent model tester of the core.

**Symptom.** An application that took its vnodes from `createVnodeMapper()` changed its writer count. Parallel readers that committed only some barriers then waited indefinitely, although no key had moved.

**Cause.** The client asked for a barrier at every change of the ranges. It cannot know how an earlier run has mapped its keys.

**Fix.** The checkpoint says that only its ranges are new, and the log omits the barrier if its recorded mapping stays proven. A later unproven epoch gets a barrier of its own.

**Rejected.** Deciding in the client from the previous checkpoint. An empty epoch counts as proven, and can follow unproven rows.

**Cost.** It changes a command, so it needs feature level 0.5.

**Test.** `KeyMappingTest.newRangesNeedABarrierOnlyAfterAnUnprovenMapping`.
