# A full PgBouncer pool made the sink exclude other clients

**Symptom.** With 8 connections on a session pool of 5, the sink logged in 101 times in 100 s. From second 58, other applications got `max_client_conn`.

**Cause.** PgBouncer accepts a login without a free session, and queues the client at its first statement. A queued client counts even after it has disconnected. Three kinds of probe and each claim timed out within seconds, and connected again.

**A wrong guess.** A backoff of the probes seemed enough. But three claims every 3 s alone make 120 clients within PgBouncer's `query_wait_timeout` of 120 s. A backoff of the claims would delay the recovery from every outage.

**Fix.** After a failure between login and first reply, one connection of the process waits in the queue. Other attempts fail at once with an error that names the pool, until that connection gets a session. Each connection runs `SELECT 1`, in place of the driver's `SET application_name`.

**Not changed.** The sink tasks without a session still deliver nothing until the pool or `max_connections` changes. No attempt was made to learn the pool's size. The expected failure is `PostgresSessionTest.limitsTheQuotaToTheSizeOfASessionPool`.
