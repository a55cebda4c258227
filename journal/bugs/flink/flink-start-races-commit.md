# A refused Flink job was told that its state was outdated

**Found by** `OwnershipIT.secondDeploymentWithTheSameFixedJobIdIsRefused`, which failed once on a loaded machine.

**Symptom.** A job without state failed with "the restored state is at epoch 15", and the advice to submit new tables. The cause was another job that was writing the log. No row was wrong.

**Cause.** The start fetches the log's head and then verifies it. The other job committed in between.

**Fix.** `CheckpointSession.verifyHead` reports a head that has moved as another writer, for which the start waits and then refuses as usual.

**Cost.** One more request after such a refusal.

**Test.** `CheckpointSessionTest`, which fails without the translation.
