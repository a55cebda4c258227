# A Flink job replaced a checkpoint that was stored after its start

**Found by** a model reviewer of weakened tests, by reading. The test below then showed it, with a planted file.

**Symptom.** A job ended while its first checkpoint was prepared. A second job without state started, and found no `_metadata` file. The file then appeared, as when a job manager writes it after the tasks have ended. The second job still prepared its own checkpoint, which discards the first job's staged rows.

**Cause.** `CheckpointAssembler` looked for the files once, at its start, and sent that result until its first checkpoint, an interval later.

**Fix.** It looks again just before that checkpoint is prepared.

**Limit.** A file that appears after that second look is still missed. The log and the file system share no transaction, so closing that gap needs a way to fence the other job manager. Without one, the second job sees the same log and the same files as after an ordinary cancellation, which it must accept. The first two of these fences were tried on a local disk, against the stream with which Flink 2.3 writes the file:

| Fence | Problem |
|---|---|
| An empty `_metadata` file | It stopped a write that had not begun. One that had begun replaced it, and succeeded. Tools would take it for the newest checkpoint. |
| A directory of that name | It stopped both writes. But by reasoning it does not block a write to an object store. With a fixed job id, it blocks the second job's own checkpoint of that number. |
| Committing both checkpoints | The second job may have read the same input, so rows would double. |

The expected failure is `CheckpointOwnershipTest.restoresACheckpointThatIsStoredAfterAnotherRunHasCheckedItsLocation`.

**Cost.** One more file system call for each such location, once.

**Test.** `PredecessorRestoreIT.jobWithoutStateIsRefusedOnceAnotherJobsCheckpointIsStored`. It also starts a job without state against a stored file, which no test did. The helper for a cancelled job had been weakened to wait only for the state `running`, and to repeat without limit until any exception. With a checkpoint directory it waits for the prepared checkpoint again. Without one it has ten attempts, and checks the refusal's text.

**The limit, in 0.6.0.** It needs no fence. The ending job [records its aborted checkpoints](cancellation-loses-completed-checkpoint.md), so a job without state no longer sees the same log after an ordinary cancellation, and is refused otherwise. A job that has restored the predecessor can still replace a checkpoint that is stored late. It reads those rows again, and the late checkpoint's restore is refused. Tests: `PredecessorRestoreIT.jobWithoutStateIsRefusedBeforeAnotherJobsCheckpointIsStored`, and for the second look `restoredJobIsRefusedOnceAnotherJobsCheckpointIsStored`.
