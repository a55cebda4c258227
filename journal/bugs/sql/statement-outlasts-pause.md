# PostgreSQL kept executing a paused sink's statement

**Found by** the model developers of 0.5.0, who listed it without a test.

**Symptom.** `sink pause` succeeded while a slow statement of the sink still ran, so a repair of the table waited for its locks.

**Cause.** The pause waits for the running call, whose timeout closes the socket. The server notices that only when it next reads or writes. A running sink terminates such a session at its next claim, but a paused one does not claim.

**Fix.** Sessions set `client_connection_check_interval` to 1 s, much as [Iceberg's catalog sessions](../iceberg/iceberg-commit-after-pause.md) do. The abort also resets the connection, because a FIN would queue behind the unsent rows of a `COPY`.

**Cost.** One query for each connection, and a poll of the socket every second of a running statement. Neither was timed. With `log_lock_waits`, each poll logs a waiting session again. The first version polled every 100 ms, and an independent model tester counted 42 lines for a wait of 5 s.

**Test.** `PostgresSessionTest.endsASlowStatementAtAnAbort` failed before the fix: directly and through PgBouncer. Its case with unsent rows fails without the reset; at first it had none, because the first `COPY` of a connection is small. On real processes, a trigger that sleeps was still running after `sink pause` before the fix, and had ended with it.

**Open.** The setting does not exist before PostgreSQL 14, and Windows refuses it. And a frozen worker closes no socket: if its task moves during a pause, the new one reports the pause without a claim. The expected failure is `PostgresSessionTest.endsAFrozenTransactionAtAPause`. Terminating the sessions at each pause was not built, because a pause would then wait for a server that is down, which is when operators pause.

That tester also showed that a `COPY` with unsent rows keeps running behind PgBouncer, because the reset reaches only the pooler. A cancel request was not tried. The expected failure is `PostgresSessionTest.endsASlowStatementWhoseUnsentRowsAreInAPooler`.
