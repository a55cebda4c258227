# A Flink source without checkpoints waited forever at an order barrier

**Found by** a model reviewer, from a limit that the manual stated.

**Symptom.** A parallel query stayed `RUNNING` and returned no later row. In the test below it hung for nine minutes, until it was killed.

**Cause.** Parallel readers pass an order barrier once all have committed it, and only a checkpoint commits.

**Fix.** The job fails when it is held there, and names the two ways on: checkpoints, or one subtask. Flink's interfaces give a source no job setting, so the enumerator finds its checkpoint coordinator by reflection. Committing without a checkpoint would let a `SELECT` release rows. Passing once all subtasks have emitted the epoch would not order the rows that are still in Flink's network.

**Cost.** None.

**Test.** `SqlSourceIT.parallelSourceWithoutCheckpointsFailsAtAnOrderBarrier`.
