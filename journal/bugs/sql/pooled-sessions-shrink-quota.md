# Behind PgBouncer, the sinks counted their released sessions as other clients

**Found by** an independent model tester of the connectors. Eight sinks ended up sharing at most three sessions while over 90 were idle.

**Cause.** The pooler keeps a released session and resets its name, so each release lowered the quota.

**Fix.** On a pooled connection, an idle session of the sink's role and database counts as free if its last statement was a reset.

**Rejected or failed.** Counting every idle session of that role as free would overlook other clients that share it.

**Cost.** Not measured.

**Test.** `PostgresSessionTest.countsNoReleasedSessionOfAPoolAsAnotherClient`
