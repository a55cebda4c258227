# After `sink update`, a finished sink counted as complete before it reached its target

**Found by** an independent model tester of the operator's tools.

**Symptom.** The new target was a standby with 2,530 of 20,000 rows that was not promoted yet. `sink wait` and an
unflagged `job drop` exited with 0, and status showed no error.

**Cause.** The update ended the generation, and kept the claims of the old target as verified. Status returned
`finished` before it read the lanes' errors.

**Fix.** An update of the connector's options marks all vnodes as unchecked until a claim is accepted. That is a bit set
of its own: the existing `unverified` bits would exclude the vnodes from the automatic rewind after a failover.
A finished sink with retained rows now shows its lanes' error.

**Cost.** A finished sink connects once more after an update. One field in the snapshot.

**Tests.** `SinkRemovalTest.keepsAnUpdatedSinkUntilItHasReachedItsNewTarget` and
`SinkSuccessionIT.keepsAFinishedJobUntilItsNewTargetHasHeldTheRows`.
