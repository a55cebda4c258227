# A statement that outlasted `timeout` was repeated forever

**Found by** an independent test of the catch-up balancer on real processes.

**Symptom.** A table had a trigger of 2 ms a row, and one epoch had over 20,000 rows of a hot key. The balancer isolated that vnode, but its sink task committed nothing in three minutes. Every attempt but the first ended with "the server did not respond within timeout (30000 ms)". Two of five jobs stalled like this.

**Cause.** A transaction holds all of a vnode's rows of an epoch, so it cannot shrink. The worker doubles its own timeout, but the socket's `timeout` is fixed. `StatementLimit` shortened statements only after a `statement_timeout`, and ended with its connection.

**Fix.** A network timeout also lowers the limit to a quarter of the statement's rows, and the limit outlasts the connection. It doubles after each fast statement, so an outage costs only a few small statements.

| Option, rejected by reasoning | Why not |
|---|---|
| Start every connection with small statements | It changes the statements of all healthy sinks. |
| Double the socket's timeout | The option would no longer bound how long a dead server goes unnoticed. |
| Lower the limit after every abort | A probe aborts after 1.5 s, and that duration would then bound the limit's growth. |

**A single row, or a commit with deferred triggers,** cannot be divided, and was still repeated forever. Now a sink task that has had a timeout asks `pg_stat_activity` at each later one, and continues the read while its backend is busy. A dead server is then noticed up to 3 s later. On real processes, a commit trigger of 8 s under `timeout: 3s` failed once, and the job then finished with exact sums. A large row whose *write* blocks for `timeout` is not covered, since the server reads a row before it runs a trigger.

**Test.** `PostgresLockContract.shortensStatementsAfterANetworkTimeout` fails in all three modes without the fix. `commitsARowThatOutlastsTheNetworkTimeoutAtARetry`.
