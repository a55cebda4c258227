# A paused or finished SQLite sink blocked all writers during a long query

**Found by** an independent model tester of the operator's tools, in [the fix of `sink pause`](../administration/pause-returns-early.md), before its release.

**Symptom.** While another program had a read transaction open, the file's write lock was held in 274 of 297 samples.

**Cause.** `wal_checkpoint(TRUNCATE)` holds that lock while it waits 3 s for readers, and the lane repeated it with no gap.

**Fix.** It waits 10 ms, so the lane's backoff spaces the attempts.

**Cost.** A pause needs a moment without another transaction.

A finished sink also showed that error during the query, although nothing waited for it. The answer to a lane's report now says
whether it is only idle, and such a lane does not show a failure to close its target.

**Tests.** `SqliteCheckpointTest`, `PausedStartTest.showsABusyTargetOnlyOnceAnIdleLaneIsPausedOnRequest`.
