# After an accepted loss, an embedded writer at the cap hung without an error

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** `writeRow` was still blocked 100 s later, and the job showed `idle`.

**Cause.** Its attempt number exceeded the last one of the log, which the leader took for proof of its own deposition. The writer retried `NOT_LEADER` without end.

**Fix.** After an accepted loss such a writer is fenced. A majority confirms the leader before every such refusal.

**Rejected.** Skipping the attempt numbers would need a feature level.

**Cost.** None.

**Test.** `MetadataLossTest.fencesAnExternalWriterThatLostCommandsHaveOpened`.
