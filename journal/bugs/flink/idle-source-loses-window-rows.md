# With an idle timeout, windows still lost the rows of a catch-up

**Found by** an independent model tester of the fix for [late rows](windows-lose-rows-after-catch-up.md).

**Symptom.** After a pause of the input, windows counted 40,207 of 400,000 rows.

**Cause.** Only a watermark reactivated an idle subtask, and none is emitted within an epoch. The faster subtask's watermark alone closed the windows.

**Fix, in part.** `EpochOutput` marks the subtask active during each epoch. It emits a minimal watermark before its first record, because Flink otherwise treats the splits as idle when that mark ends.

**Open.** Flink's `StatusWatermarkValve` ignores a reactivated input whose watermark is below the operator's, and a subtask is also idle until its first record arrives. Its rows can then still be late. A complete fix must withhold each epoch's watermark until all subtasks have emitted that epoch, which needs a protocol with the enumerator. It was not built.

**Cost.** Not measured.

**Test.** `EpochOutputTest.openEpochHoldsTheWatermarkAfterAnIdleTimeout`. The expected failure is `openEpochOfTheSubtaskWithTheLowerWatermarkHoldsItAfterAnIdleTimeout`.
