# An `append` sink passed only two order barriers a second

**Found by** an independent model tester of the fix that made such sinks wait.

**Symptom.** After 200 runs of an application without state, each of which adds a barrier, a PostgreSQL sink delivered 8,100 of 20,000 rows in 40 s.

**Cause.** A task's report, the replication of its truncation and the other tasks' polls each waited for a period. Keyed sinks had always been that slow.

**Fix.** A task that reaches the barrier reports at once, `TruncationQueue` replicates such a truncation at once, and the last one answers the waiting polls.

**Cost.** Each barrier still takes a commit of every task and one or two log entries.

**Test.** `OrderBarrierTest.sinkTasksPassTheBarrierWithoutWaitingForATimer`.
