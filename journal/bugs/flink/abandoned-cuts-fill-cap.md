# The cuts of failed attempts fill the backlog cap

Found by an independent model tester of the Flink sink and the embedded writer. During a sink outage, three failures left Flink without a checkpoint at a backlog of 3% of the cap.

**Cause.** Abandoned cuts counted toward the cap, and the commit that discards them needs credit.

**Fix.** They count only toward the disk limit.

**Cost.** A job's stored bytes can exceed its cap by its abandoned cuts until the next commit.

**Test.** `CheckpointOwnershipTest.cutsOfFailedAttemptsLeaveTheCapToTheirSuccessor`.
