# Sink tasks waited for their rate while they held the table's lock

**Symptom.** An independent model tester of the main job limited a sink that groups without the log's key to 8,000 rows a second. Its four sink tasks committed about 2,000 together, and the backlog grew.

**Cause.** Each transaction of such a sink locks the table. A task paced its writes inside the transaction, and the tasks that waited for the lock kept only 100 ms of their shares.

**Fix.** A task with combined groups of that kind waits for the tokens of the whole transaction, and then writes it at full speed. Any task also keeps up to 4 s of tokens while it has rows and waits for the sink. That covers transactions of single rows, whose size after a filter is unknown at their start, and sinks that are serialized after a deadlock. The tester's sink then caught up within 20 s.

**A regression.** At first every combining sink waited in advance. An independent model tester of the fix then saw a plain `upsert` sink write up to 17,499 rows in one second under a limit of 1,000, because a transaction has at least one vnode. Sinks without the lock pace their writes again.

**Shared keys.** Another independent model tester then limited an `increment` sink whose keys were in eight files to 1,000 rows a second, and got 48 and 181. Its tasks deadlocked, were serialized, and paced their writes under that lock, so the others exceeded `lock_timeout`. A claim now reports whether the sink is serialized or the task has had a timeout at a row lock, and such a connection waits in advance. The tester's case then committed 1,125 rows a second, as with one connection. Waiting in advance in every `increment` sink would have brought the bursts back.

**SQLite.** The same tester saw a limited SQLite sink of 16 vnodes hold the file's write lock for about 25 s at a time, and another job's sink in that file fell 90 s behind. SQLite now always waits in advance, and that sink had no lag.

**Cost.** Such groups reach the server in bursts of one transaction. After a slow call, a task may write 4 s of its share at once. The mean rate keeps to the limit.

**Test.** `SinkRateLimitTest`, `LockConflictTest`, `PostgresLockContract.reportsLockConflictsAfterATimeoutOnlyAtARowLock`
