# `sink add --from TIME` skipped a checkpoint across a change of leader

**Found by** an independent model tester of the consumers.

**Symptom.** A sink that started at a time within an outage of the coordinators never got the 997 rows of the checkpoint that completed after it.

**Cause.** That checkpoint had no completion time, and `SinkStarts` substituted the time at which it was due, a lower bound.

**Fix.** A new leader records its own start as the time of such a checkpoint. For older records, the next recorded completion is the bound.

**Cost.** A time between an unrecorded completion and the next leader starts one checkpoint early.

**Test.** `SinkStartsTest`, `CompletionTimeTest.newLeaderRecordsAMissingCompletionTime`.
