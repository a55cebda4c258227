# A Flink batch job commits twice after a failover

Found by an independent model tester of the Flink sink and the embedded writer. One task manager crash after the commit gave 20,000 rows for 10,000, or failed the job for good without `withStartWithoutState()`.

**Cause.** Without checkpoints the assembler has no state, so each restart looked like a first start.

**Fix.** Each submission has a run id, from a token in the job graph and the job id. The job id alone can be fixed by a deployment, and a repeated batch would then commit nothing. The log records that a run has committed its whole output; a repeat succeeds and discards its cuts.

**Cost.** The log keeps the last 1,000 runs, so a failover after 1,000 other jobs have committed to the same log is not recognized.

**Test.** `CheckpointOwnershipTest.runWithoutStoredCheckpointsCommitsItsOutputOnce`, `OwnershipIT.failoverAfterTheOnlyCommitRepeatsNoRow`.
