# Retention counted from a commit that the store had lost

**Found by** the simulator, `external-stale-answers` seed 102001687 (then -6102001687) at `8f9e56d6`.

**Symptom.** 21 rows were committed at 13.8 s, removed by a restore at 14.9 s, and applied again by a late commit at 17.1 s. They were released one retention after 13.8 s, so a second restore within the retention needed `--accept-gap`. An operator who follows the advice "restore a later state" reaches the same state without any race.

**Cause.** Only a claim that was behind changed the retention snapshots. A claim that found all rows again ended the contradiction, and the rows kept their first time.

**Fix.** A claim that is accepted after a contradiction or a requested rewind sets the sink's `restart_time_ms`. No row's retention starts before it.

| Option | Decision |
|---|---|
| Lower the vnode in every snapshot, as the prototype did | It merges the history of a long retention into one snapshot, which the smallest shortage of disk space then releases whole. |
| Use the replicated clock at the claim | That clock lags by one step and the step in flight, so the leader puts its own reading into the command. |
| One time for each vnode | A blob is kept for its slowest vnode anyway. |
| Restart after a failover too | A standby's rows keep their commit time, and a job at its disk limit would be throttled for a minute. |

These were rejected by reasoning, and not built.

**Below feature level 0.4** the time cannot be replicated. The leader withholds confirmations for up to 60 s instead. At first that ended with its term, so a change of leader in that minute released the rows early. Nothing replicated shows a suspension, so each new leader at that level now starts with one. That keeps rows, and delays a sink's removal, for up to 60 s more after each change of leader.

**Not detectable.** If a restore is undone before any read of the store, and nobody runs `sink rewind`, every observation equals that of a healthy store.

**Tests.** `RetentionRestartTest`. The scenario `restores` puts the later state back after a restore, and catches `keep-retention-after-restore.patch`.
