# A job manager failover during `flink stop` doubled every row

**Found by** an independent model tester of the Flink sink.

**Symptom.** A job with `withStartWithoutState()` and no completed checkpoint was stopped with a savepoint, which the sink committed. The job manager was killed before the tasks had closed. Flink recovers from no savepoint, so it started the same submission without state: 2,000 rows for 1,000 ids, with no error.

**Cause.** A start without state noticed its own run's commit only if that had ended the input. The flag passed every other epoch.

**Fix.** The log's description says whether the run has committed anything, and the start is then refused. The savepoint continues the job.

**Cost.** One protocol field.

**Test.** `OwnershipIT.submissionThatHasCommittedItsSavepointDoesNotStartAgainWithoutState`, which committed a second epoch before the fix.
