# A cancellation lost the rows of a completed Flink checkpoint

**Found by** an independent model tester of the fix for [refused successors](cancelled-job-is-refused.md), by reading. A variant of that tester's script then showed it on processes.

**Symptom.** Three jobs copied one log into another, with a checkpoint directory and Flink's default retention. They were cancelled while the target's coordinator restarted. Their successors without state skipped 8,492 rows, and 6,489 on release 0.4.0, without an error.

**Cause.** Flink completed a checkpoint, and the source committed its position. The cancellation ended the sink's commit, or overtook its completion notice. Flink deleted the checkpoint, and the successor took the missing file as proof that it had never completed. Without a checkpoint directory, 0.4.0 refused the successor. The fix of that refusal extended the loss to such jobs, but only for an overtaken notice: its own request kept the client open, so a commit in flight still arrived. No release has that variant.

**Fix.** While it closes in an ending job, `CheckpointAssembler` asks the job manager for the last completed checkpoint, and commits up to it. It gives up the later ones only after that, and only if the job manager's history shows that they were aborted. A job that retains its checkpoints is unchanged.

**Open.** No commit happens if the job ends between two restarts, or if no coordinator answers for 60 s. With a checkpoint directory, the successor then finds the same requests in the log and the same empty directory as after a checkpoint that never completed. To commit would deliver rows that were never saved, and to refuse would stop the successor of most failed jobs. Without a directory the successor is refused, which is right for a checkpoint that may have completed. The expected failure is `CancellationIT.commitsACompletedCheckpointThatFlinkDeletesWhileNoTaskRuns`.

**Without a history.** An independent model tester of the fix found that a successor was refused with `web.checkpoints.history: 0`. We then assumed that Flink records no completion either, and listed a loss. A test on Flink 1.20.3 and 2.3.0 disproved that: only aborts are missing. So the statistics name the last completed checkpoint, but nothing proved that they were current, because Flink returns the previous ones while another thread updates them. The sink now asks the ending job for a checkpoint, which Flink rejects and counts. Statistics with that higher count are current. `PredecessorRestoreIT.jobWithoutACheckpointHistoryStartsAgainAfterItsCancellation` was the expected failure, and `CancellationIT.commitsACompletedCheckpointWithoutACheckpointHistory` checks Flink's record of the completion. It costs such a job one more request, and one more failed checkpoint in its counters.

**No bug.** The same tester counted 3 to 36 duplicates for each job whose successors had no state. With a checkpoint directory, 0.4.0 had 2 to 33. After the fix, four jobs had 4 to 1,843, and missed no row. From reading: a checkpoint may lie within a source's epoch, and the source commits only whole epochs. The cancellation can also overtake the source's completion notice, while the sink now commits that checkpoint, which repeats a whole interval. The script of that run is lost, so neither cause is confirmed for the 1,843. No promise covers them: a row is written exactly once only through a restore of the newest checkpoint, and a source without state starts at its consumer's last commit. `sink.start-without-state` is for new input, and the manual now names the repetition.

**Cost.** Two requests to the job manager and up to three to the coordinator when such a job ends. While no coordinator answers, they delay a cancellation by up to 60 s. That now includes jobs with a checkpoint directory.

**Test.** `CancellationIT`. Both cases lost all rows of the checkpoint before the fix.

**The open case, in 0.6.0.** The argument above weighed a loss against a refusal of "most failed jobs", and that was too pessimistic. A job that fails for good or is cancelled closes its tasks while it ends, and can then record that its later checkpoints were aborted, as a job without a directory already did. Every job now does so, and a successor without state trusts only that record, never an absent file. So it is refused exactly if its predecessor was killed, or ended within a restart or an outage, with a prepared checkpoint. A successor with restored state still trusts an absent file, because it reads those rows again.

Two other fixes were not built. Refusing every job that retains no checkpoints would refuse Flink's default. Turning the retention on from the sink would leave a directory behind each cancelled job, and needs a checkpoint directory.

A job that retains its checkpoints now also asks the job manager when it ends during a checkpoint. The former expected failure is `CancellationIT.refusesASuccessorOfACompletedCheckpointThatFlinkDeletesWhileNoTaskRuns`.
