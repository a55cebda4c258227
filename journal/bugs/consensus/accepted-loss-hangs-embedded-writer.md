# After an accepted loss, an embedded writer at the cap hung without an error

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** `writeRow` was still blocked 100 s later, and the job showed `idle`.

**Cause.** Its attempt number exceeded the last one of the log, which the leader took for proof of its own deposition. The writer retried `NOT_LEADER` without end.

**Fix.** After an accepted loss such a writer is fenced. A majority confirms the leader before every such refusal.

**Rejected.** Skipping the attempt numbers would need a feature level.

**Cost.** None.

**Test.** `MetadataLossTest.fencesAnExternalWriterThatLostCommandsHaveOpened`.

## A surviving application stored a checkpoint that it could not restore

**Found by** an independent model tester of the core, by reading.

**Symptom.** After an accepted loss, the log prepared a checkpoint with a lost cut, or one whose predecessor or its commit was lost. The application then replaced its last restorable checkpoint with that one.

**Cause.** A checkpoint may be prepared while its cuts are in staging and its predecessors are uncommitted, so neither was checked. The acceptance also left the outside writers open, and reused their attempt numbers, on which a checkpoint's digest depends.

**Fix.** The acceptance now needs feature level 0.5, so it closes every attempt and skips the lost numbers. The leader prepares no new checkpoint with an uncommitted cut from before the loss. A stored one is still restored. It also refuses an embedded checkpoint whose predecessor is neither committed nor prepared, as after a restore of the whole cluster. An independent model tester then showed a restore that lost only the predecessor's commit, so the client also sends the last epoch whose commit it has seen. A cut that such a restore has lost still looks like one in staging.

**Rejected.** Requiring staged cuts, because `beginStaging` exists to overlap the two.

**Cost.** Each outside application restarts once after an accepted loss.

**Test.** `ExternalLossTest`.
