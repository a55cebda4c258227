# Ending a sink protected only 60 s of a longer retention

**Found by** the model that wrote [the wait for those 60 s](removal-then-failover.md).

**Symptom.** With `retention: 1h`, an unflagged `job drop` deleted the log after 65 s. A standby that lagged more, or a
backup, could no longer be completed.

**Cause.** `SinkRemoval` asked for the guaranteed 60 s, because no command can wait for the runbook's 36 h.

**Fix.** `job drop`, `sink remove` and a replacement into other tables are refused at once while the sink has rows within a
retention above 60 s. `--discard-retained` gives up that part, and keeps the check of the backlog and the wait of 60 s.

Asking the primary for its standbys' replay positions was considered and not built. `pg_stat_replication` omits a standby
that is disconnected or restores from the archive, and a long retention is mostly for backups, which no server knows.

**Cost.** One flag for a job with a long retention. The default retention is unaffected. Three request fields; entries of
earlier releases have no identity, and are replayed without the check.

**Test.** `SinkRemovalTest.keepsTheRowsOfASinkForARetentionAboveAMinute`.
