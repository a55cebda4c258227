# A job without a checkpoint directory was refused after its cancellation

**Found by** a fault load of release 0.4.0, which cancelled a job during its first checkpoint.

**Symptom.** The next submission failed with "may be stored and is not committed", until it used `withDiscardPendingCheckpoint()`.

**Cause.** Such a checkpoint has no file whose absence the next job could check. The log could not tell an ended job from one that restarts from its job manager's memory, because Flink cancels the tasks in both cases.

**Fix.** While it closes, `CheckpointAssembler` asks the job manager for the job's status. If that is `CANCELLING` or `FAILING`, it prepares the checkpoint again with a location that counts as absent. That changes no Raft command. Its first version also gave up a completed checkpoint, which [lost rows](cancellation-loses-completed-checkpoint.md).

That request fails if a writer has closed before its first cut was staged. No engine stores such a checkpoint, so from feature level 0.5 the log forgets it when the writer closes.

**Rejected.** Withdrawing the checkpoint at Flink's abort notice, which races with the cancellation of the task. A coordinator on the job manager, which has no credentials for the log.

**Open.** A task that is killed, or that closes before the job ends, records nothing, and neither does one that reaches no coordinator for 60 s. The log then has the requests of a job that will restart. A job manager with high availability that fails during the cancellation can still recover the job; if another has entered, that one fails at its restore.

**Cost.** A few requests when such a job ends. While no coordinator answers, they delay a cancellation by up to 60 s.

**Test.** `PredecessorRestoreIT.jobWithoutACheckpointDirectoryStartsAgainAfterItsCancellation`, formerly an expected failure, and `jobWithoutACheckpointDirectoryKeepsItsCheckpointDuringARestart`. `CheckpointOwnershipTest.checkpointOfAWriterThatClosedBeforeItsFirstCutBlocksNoOtherRun` failed before. The expected failure is `CheckpointOwnershipTest.runWithoutStateFollowsOneThatWasKilledWithACheckpointInItsMemory`.
