# A new leader took a delayed claim for a restore

**Found by** the simulator, `ordinary` seed 3012432 at `1b25d26e`, one of 20,000.

**Symptom.** A copy of an accepted claim arrived 0.6 s late, as the first report of a new term. The sink had committed more rows since, so the leader recorded a contradiction. No row was wrong, and the task's next claim would have ended it. But a failover in between would need an operator, and the retention would start again.

**Cause.** A leader recognizes a delayed report by the task's later ones, and a new leader has seen none.

**Fix.** A claim names the truncation that its task last saw. For a task of an earlier term, the leader gives no verdict unless that and the report's own truncation explain the replicated one. A task that still waits repeats its claim with the new value. The field needs feature level 0.4.

**Test.** `RetentionRestartTest.doesNotTakeADelayedClaimAtANewLeaderForARestore`.
