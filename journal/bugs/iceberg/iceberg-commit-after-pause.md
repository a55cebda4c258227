# An Iceberg commit arrived after a successful pause

**Found by** an independent model tester of the operator's tools.

**Symptom.** A commit waited for a lock in a PostgreSQL catalog. `sink pause` succeeded after the call's timeout, and the table grew once the lock was free.

**Cause.** The abort closes the socket, but the server notices that only when it writes the reply.

**Fix.** Catalog sessions set `client_connection_check_interval` to 100 ms, so PostgreSQL 14 or later cancels the statement. A removal no longer relies on a pause, because it [fences the sink](../sql/ended-sink-still-commits.md).

A REST request cannot be cancelled. Keeping the pause pending until the outcome is known was rejected: a paused sink does not connect, so it would never learn it. A late commit has the next rows of the log, and is checked against the table's progress.

**Test.** `DurabilityTest.endsAnAbortedCommitThatWaitsForALockInThePostgresCatalog`.
