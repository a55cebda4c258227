# `job drop` and `sink remove` discarded retained rows without a flag

**Found by** an independent model tester who followed the leads of other reports.

**Symptom.** A standby under 15 s behind was promoted just after `job wait` and `job drop`. It had 29,792 of 40,000
rows, and the log was gone.

**Cause.** The commands counted only the backlog. A row that the target had held for one second counted as safe.

**Fix.** `SinkRemoval` refuses until the target has been seen to hold the rows for the job's retention, or 60 s if that
is less, and the command waits. `sink remove` waits for the rows that were saved before it started, so it also
ends on a running job.

A retention above 60 s has [its own entry](removal-cuts-long-retention.md).

**Cost.** Both commands take over a minute just after a delivery, and need a reachable target that is not paused.
`--discard-undelivered` or a retention of 0 s avoids the wait. A running job must be paused before an unflagged drop.

**Tests.** `SinkRemovalTest`.
