# Sinks of roles with a `CONNECTION LIMIT` filled the server

**Found by** an independent model tester of queries and SQL sinks. Six sinks with their own roles held 39 of 39 connections, and other clients were refused.

**Cause.** A sink reported only its tightest limit, so nothing bounded the sum over roles.

**Fix.** It reports every limit, and the leader gives it the least of its shares.

**Cost.** Not measured.

**Test.** `ConnectionLimitTest.dividesTheQuotaOfAServerAmongRolesWithTheirOwnQuotas`, `GroupedSinkTest.reportsTheQuotaOfTheServerBesideThatOfTheRole`
