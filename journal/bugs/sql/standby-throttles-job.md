# A standby throttled a healthy job, and its wait had no cause

**Found by** independent model testers of 0.5.0.

**A warm standby.** With `hot_standby = off` it refuses every login, so it counted as unreachable, and the log kept all rows until the job was throttled. The refusal's detail, `Hot standby mode is disabled`, now counts as a standby's answer. Its SQLSTATE cannot, because a starting primary has the same. By our reading, a primary with that setting gives the same detail during crash recovery, so it does not count for a host that the worker last saw as a primary. A standby that is promoted while unreachable, and then crashes, is not covered. `pg_stat_replication` was rejected as evidence: it hides addresses from most roles, and lacks cascading and log-shipping standbys. Other refusals are logged with their host, but the status does not name it.

**A dead standby.** The time to the cap divided by the backlog's growth, but here the backlog is constant and the cap falls. While a sink has an unreachable host, it is now the job's disk room divided by the ingest. `sink_host_unreachable` has an alert.

**A synchronous standby.** The error said only that the sink had not answered. `SinkConnection.setWaitListener` now lets any connection name the cause of a slow call, and the PostgreSQL monitor reports the wait event that it already read. An Iceberg sink's JDBC catalog has no monitor, and still names none.

**Tests.** `PostgresFailoverTest.suspectsNoStandbyThatAcceptsNoQueries` and `UnreachableHostTest.reportsTheTimeUntilTheKeptRowsThrottleTheJob` failed without their fixes. `reportsACommitThatWaitsForASynchronousStandby` and `SinkFailureTest.abortsHungCallsAndResumes` use the new listener.
