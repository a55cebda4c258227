# With watermark alignment, the source never read the rest of a finished job

**Found by** an independent model tester of the fix for [finished subtasks](finished-subtask-skips-new-input.md). No release has the bug.

**Symptom.** The Flink job kept running with 8,772 of 13,000 rows.

**Cause.** A subtask that had proposed its end stayed the minimum of the alignment group. Flink paused the other, which therefore never proposed.

**Fix.** A paused subtask tells the enumerator, which asks each subtask with a proposal to become idle. SQL tables ignore the alignment options again, as in 0.4.0. They had taken effect as a side effect of the watermark's push-down, and would also deadlock at an order barrier.

**Rejected.** Becoming idle at every proposal and order barrier. Flink [ignores a reactivated subtask](idle-source-loses-window-rows.md) until its watermark has caught up, so that would replace a hang with lost rows, also in jobs without alignment.

**Open.** By reading, a DataStream job with alignment still waits at an order barrier, as in 0.4.0. If `job update` continues its input after a subtask has become idle, the known issue of idle subtasks applies.

**Cost.** SQL tables have no alignment. Not measured.

**Test.** `SourceModelIT.sourceWithWatermarkAlignmentEndsWithItsInput`, `SqlSourceIT.sourceOperatorHasNoWatermarkAlignment`, `EpochOutputTest`.
