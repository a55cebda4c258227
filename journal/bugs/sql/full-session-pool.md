# A full PgBouncer pool made the sink exclude other clients

**Symptom.** With 8 connections on a session pool of 5, the sink logged in 101 times in 100 s. From second 58, other applications got `max_client_conn`.

**Cause.** PgBouncer accepts a login without a free session, and queues the client at its first statement. A queued client counts even after it has disconnected. Three kinds of probe and each claim timed out within seconds, and connected again.

**A wrong guess.** A backoff of the probes seemed enough. But three claims every 3 s alone make 120 clients within PgBouncer's `query_wait_timeout` of 120 s. A backoff of the claims would delay the recovery from every outage.

**Fix.** After a failure between login and first reply, one connection of the process waits in the queue. Other attempts fail at once with an error that names the pool, until that connection gets a session. Each connection runs `SELECT 1`, in place of the driver's `SET application_name`.

**The sink tasks without a session** still delivered nothing. PgBouncer tells its pool's size only to administrators, but while a client waits, that size is the number of the role's sessions. So each reading of the quota sends one client into the pool, at most every 2 s for a worker. If it is still waiting at two later readings, `PoolSize` makes the session count a further quota. Every worker measures that by itself, because the coordinator uses the latest report. With a pool of 5 and two workers, the sink had fallen 62,000 rows behind after 80 s; it now had 3 connections and no backlog after 33 s.

**Cost.** One brief login at the pooler. The size is forgotten after ten minutes, so that a larger pool gets used; a sink that still needs more connections then repeats the wait.

**Test.** `PostgresSessionTest.stopsLoggingInWhileTheSessionPoolIsFull` and `limitsTheQuotaToTheSizeOfASessionPool`. The latter used to expect the size from the first connection, which no client can know; it now fills the pool first.

**Open.** Another independent model tester gave three sinks a pool of 2, and two delivered nothing until the third had finished. A sink reports a quota only through a connection, so one that has none gets no share. No fix was tried. The expected failure `PostgresSessionTest.startsASecondSinkThroughAPoolOfOneSession` shows only the connector's part. A [keyed sink's second session](keyed-sink-needs-two-sessions.md) is fixed.
