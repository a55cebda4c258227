# The Flink source emitted no watermark after a restore

**Found by** a model developer, by reading Flink's `SourceOperator` for [another fix](idle-source-loses-window-rows.md).

**Symptom.** After a restore of a savepoint, rows arrived and no event-time timer fired.

**Cause.** The source stores its progress as a split. Flink creates an output for each restored split, and takes the minimum watermark over all outputs. That one never got a record, so only an idle timeout released it.

**Fix.** The reader releases those outputs, and emits through its main output.

**Cost.** None.

**Test.** `SourceWatermarkIT.watermarkAdvancesAfterARestore` timed out before the fix.
