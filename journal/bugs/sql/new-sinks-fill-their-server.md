# New sinks filled their server before they had their shares

**Symptom.** Recorded as a known issue: many PostgreSQL sinks that started at once could fill their server for about 10 s.

**Cause.** The leader learns a quota from a connection, so every new sink first opened all of its `max_connections`.

**Fix.** `ClaimAdmission` defers the first claims of a new sink until its first task has connected. It then admits tasks while the connections of all sinks are below the quota. After 6 s it admits the rest, because all plans fit their shares by then, and the others may keep a small excess. A first claim that fails or hangs releases the others.

**Cost.** All but the first task of any new sink start one claim and up to one report interval, 500 ms, later. A sink whose server is down at its submission still opens all connections when that returns.

**Tests.** `ClaimAdmissionTest`, and `ConnectionLimitTest.startsNewSinksWithinTheQuota`, which was an expected failure without a quota.
