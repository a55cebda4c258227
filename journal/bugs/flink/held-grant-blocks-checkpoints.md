# After a task manager's crash, an idle source completed no checkpoint

**Found by** an independent model tester of the [common watermark](idle-source-loses-window-rows.md). No release has the bug.

**Symptom.** On Flink 2.3.0, the restarted job ran, but each checkpoint was "awaiting 4 pending events".

**Cause.** Flink holds an enumerator's events from its snapshot until the subtask acknowledges the barrier. If the subtask dies then, their futures never complete. The enumerator answered an idle subtask in every watermark interval.

**Fix.** A report names the last checkpoint that has reached its subtask. The enumerator does not answer one that precedes its own snapshot, and the subtask reports again after that checkpoint's barrier or abort. So no grant follows the barrier of `flink stop` either.

**Rejected.** Answering at the checkpoint's completion. A slow checkpoint would delay the watermark, and the answer could reach a task that has stopped.

**Limit.** The tester saw Flink's own alignment events do the same to any source.

**Cost.** A watermark can be one interval later at a checkpoint.

**Test.** `SubtaskWatermarksTest.noRowIsLateInAnyInterleaving` fails at a grant that Flink would hold back.
