# A rate-limited sink wrote in bursts long after a lock conflict

**Found by** a model's reading of [the fix for shared keys](rate-limit-waits-under-table-lock.md).

**Symptom.** A minute after its conflicts had ended, a simulated sink task with a limit of 100 rows a second wrote 350 in one second.

**Cause.** Only a claim asked the connection for conflicts, and a healthy connection claims once.

**Fix.** The periodic check of the store asks again. Pacing can bring back the timeouts of tasks that share keys, so the period after a timeout at a row lock now grows like that after a deadlock: a minute, and four times as long after each repeat.

**Cost.** One query in each check of a PostgreSQL connection, by default every 5 s. Tasks that share keys can have a further timeout whenever a period ends.

**Test.** `LockConflictTest.pacesItsWritesAgainAfterTheConflictsHaveEnded` failed before the fix.
