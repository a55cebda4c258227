# `sink add --from TIME` skipped a checkpoint across a change of leader

**Found by** an independent model tester of the consumers.

**Symptom.** A sink that started at a time within an outage of the coordinators never got the 997 rows of the checkpoint that completed after it.

**Cause.** That checkpoint had no completion time, and `SinkStarts` substituted the time at which it was due, a lower bound.

**Fix.** A time between that bound and the next recorded completion is refused if the checkpoint has rows. The error names the two epochs to choose from.

**Rejected.** The first fix let a new leader record its own start as the completion. Another tester showed the opposite error: a checkpoint that a consumer had printed before the crash was delivered from a later time, and its latency was invented. Neither bound is the time.

**Cost.** Such a time needs a second command.

**Test.** `SinkStartsTest`.
