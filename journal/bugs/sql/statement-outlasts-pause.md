# PostgreSQL kept executing a paused sink's statement

**Found by** the model developers of 0.5.0, who listed it without a test.

**Symptom.** `sink pause` succeeded while a slow statement of the sink still ran, so a repair of the table waited for its locks.

**Cause.** The pause waits for the running call, whose timeout closes the socket. The server notices that only when it next reads or writes. A running sink terminates such a session at its next claim, but a paused one does not claim.

**Fix.** Sessions set `client_connection_check_interval` to 100 ms, as [Iceberg's catalog sessions](../iceberg/iceberg-commit-after-pause.md) do. The abort also resets the connection, because a FIN would queue behind the unsent rows of a `COPY`.

**Cost.** One query for each connection, and a poll of the socket every 100 ms of a running statement. Neither was timed.

**Test.** `PostgresSessionTest.endsASlowStatementAtAnAbort` failed before the fix: directly, through PgBouncer, and with unsent rows. On real processes, a trigger that sleeps was still running after `sink pause` before the fix, and had ended with it.

**Open.** The setting does not exist before PostgreSQL 14, and Windows refuses it. And a frozen worker closes no socket: if its task moves during a pause, the new one reports the pause without a claim. The expected failure is `PostgresSessionTest.endsAFrozenTransactionAtAPause`. Terminating the sessions at each pause was not built, because a pause would then wait for a server that is down, which is when operators pause.
