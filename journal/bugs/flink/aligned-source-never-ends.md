# With watermark alignment, the source never read the rest of a finished job

**Found by** an independent model tester of the fix for [finished subtasks](finished-subtask-skips-new-input.md). No release has the bug.

**Symptom.** The Flink job kept running with 8,772 of 13,000 rows.

**Cause.** A subtask that had proposed its end stayed the minimum of the alignment group. Flink paused the other, which therefore never proposed.

**First fix.** A paused subtask told the enumerator, which asked each subtask with a proposal to become idle. SQL tables ignore the alignment options again, as in 0.4.0. They had taken effect as a side effect of the watermark's push-down, and would also deadlock at an order barrier.

**Rejected.** Becoming idle at every proposal and order barrier. Flink [ignores a reactivated subtask](idle-source-loses-window-rows.md) until its watermark has caught up, so that would replace a hang with lost rows, also in jobs without alignment.

**Second fix.** A DataStream job with alignment still hung at an order barrier, as in 0.4.0, which a new test confirmed. Aligned subtasks now all emit the [source's watermark](idle-source-loses-window-rows.md), so Flink pauses only the whole source, relative to others. `SubtaskWatermarks.exceedsMaxDrift` applies the drift among the subtasks, but only to one that is at a later epoch than the subtask with the lowest watermark. A subtask that waits at a barrier or at the end has the latest epoch, so it pauses none. The idle request is gone.

**Cost.** SQL tables have no alignment. Not measured.

**Test.** `SourceModelIT.sourceWithWatermarkAlignmentEndsWithItsInput`, `SqlSourceIT.sourceOperatorHasNoWatermarkAlignment`, `SourceWatermarkIT.alignedSubtasksPassAnOrderBarrier`, `SubtaskWatermarksTest`.
