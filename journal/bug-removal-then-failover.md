# `job drop` and `sink remove` discarded retained rows without a flag

**Found by** an independent model tester who followed the leads of other reports.

**Symptom.** A standby under 15 s behind was promoted just after `job wait` and `job drop`. It had 29,792 of 40,000
rows, and the log was gone.

**Cause.** The commands counted only the backlog. A row that the target had held for one second counted as safe.

**Fix.** `SinkRemoval` refuses until the target has been seen to hold the rows for the job's retention, or 60 s if that
is less, and the command waits. `sink remove` waits for the rows that were saved before it started, so it also
ends on a running job.

**Not fixed.** With a retention above 60 s, the rest of it still ends with the sink. The runbook recommends 36 h for
backups, and no command can wait that long. Keeping a removed sink's readers running would need a state between
present and removed, in which the job's name and disk space stay in use. The expected failure is
`SinkRemovalTest.keepsTheRowsOfADroppedJobForARetentionAboveAMinute`.

**Cost.** Both commands take over a minute just after a delivery, and need a reachable target that is not paused.
`--discard-undelivered` or a retention of 0 s avoids the wait. A running job must be paused before an unflagged drop.

**Tests.** `SinkRemovalTest`.
