# With an idle timeout, windows still lost the rows of a catch-up

**Found by** an independent model tester of the fix for [late rows](windows-lose-rows-after-catch-up.md).

**Symptom.** After a pause of the input, windows counted 40,207 of 400,000 rows.

**Cause.** Only a watermark reactivated an idle subtask, and none is emitted within an epoch. The faster subtask's watermark alone closed the windows.

**First fix, replaced.** The subtask was marked active during each epoch. That was not enough: Flink's `StatusWatermarkValve` ignores a reactivated input whose watermark is below the operator's, and a subtask is also idle until its first record arrives.

**Rejected.** Withholding an epoch's watermark until all subtasks have emitted that epoch. The rows of an ignored subtask can still be in a network buffer when another's watermark arrives.

**Fix.** No subtask becomes idle alone. It asks `WatermarkAgreement` in the enumerator for the watermark of the others, and emits it once it has passed that watermark's epoch. If all are idle, the source becomes idle, so that a join's other input can advance. After that the watermark waits for a checkpoint that began when all subtasks were active again, because its barriers follow their status in every channel. A job without checkpoints has no such proof, so its parallel source stays active. So does the only source of a job, where idleness gains nothing and the wait would delay every window after a pause.

This needs the strategy's values, which Flink gives to no source. `WatermarkHook` therefore wraps the generator in the reader's output by reflection. The fields exist in 1.20.3, 2.0.1, 2.1.1, 2.2.0 and 2.3.0. That also replaced the empty split, which had to be renewed every 500 ms, and the clock read for each record.

**Limit.** An unaligned checkpoint's barrier can overtake the status in a channel. That channel was empty while the source was idle, so the status is the first element that the operator reads from it.

**Cost.** An idle or aligned subtask exchanges two events with the enumerator in each watermark interval, and its watermark is up to two intervals later. In a job with several sources, after a pause of the whole source, it waits for a checkpoint. Not measured.

**Test.** `SubtaskWatermarksTest`, with 300 seeded interleavings on Flink's valve, and `SourceWatermarkIT.subtaskThatResumesAfterAnIdleTimeoutHasNoLateRows`, which failed before.
