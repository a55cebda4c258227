# A pooler without `DISCARD ALL` stopped every sink

**Found by** an independent model tester of the connectors. Behind PgBouncer in session mode with `server_reset_query = RESET ALL`, sinks failed for good after a reconnection, and blamed transaction pooling.

**Cause.** The server session kept the previous client's prepared statements and temporary tables, whose names the new connection uses again.

**Fix.** A sink task removes those and the advisory locks once it knows that the pooled session is its own. `DISCARD ALL` would also reset the settings that the pooler has applied for this client. The connections of checks prepare no statement.

**Cost.** One statement in each claim through a pooler.

**Test.** `PostgresSessionTest.reconnectsThroughAPoolerThatDiscardsNoSessionState`
