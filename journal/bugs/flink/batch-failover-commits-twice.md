# A Flink batch job commits twice after a failover

Found by an independent model tester of the Flink sink and the embedded writer. One task manager crash after the commit gave 20,000 rows for 10,000, or failed the job for good without `withStartWithoutState()`.

**Cause.** Without checkpoints the assembler has no state, so each restart looked like a first start.

**Fix.** Each submission has a run id, from a token in the job graph and the job id. The job id alone can be fixed by a deployment, and a repeated batch would then commit nothing. The log records that a run has committed its whole output; a repeat with as many rows succeeds and discards its cuts. Any other commit of that run is refused. An independent model tester saw in the code that the first version would have dropped the new rows of a job that fails over after the commit of a drain.

**Cost.** The log keeps the last 1,000 runs, so a failover after 1,000 other jobs have committed to the same log is not recognized. A repeat with another row count fails the job, whose first commit stands.

**Test.** `CheckpointOwnershipTest.runWithoutStoredCheckpointsCommitsItsOutputOnce`, `OwnershipIT.failoverAfterTheOnlyCommitRepeatsNoRow`.
