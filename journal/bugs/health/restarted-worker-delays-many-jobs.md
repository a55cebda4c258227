# A restarted worker got 500 jobs at once

**Found by** an independent model tester of the time bounds.

**Symptom.** With 500 jobs on three one-core workers, a worker's return after SIGTERM took checkpoints to between 2.4 and 5.3 s, and the healthy worker was excluded.

**Cause.** Every job rescaled within a second. The new JVM needed about 2 s to start 500 writers, and each job waited for its own.

**Fix.** `RebalanceLimiter` lets 32 jobs move at a time, each until a second after its writers have started. Moves away from a worker are not limited.

| Longest checkpoint after the return, ms | Restarts |
|---|---|
| Before | 3,379; 3,981 |
| After | 389; 418; 454; 308; 392 |

Each worker had its own core. The stop itself still restarts all writers at once, which took up to 2,524 ms.

**Still open.** In [six later runs](../../measurements/time-bounds-of-0.5.0.md) beside other load, the stop exceeded 3 s in four, and the restarted worker was excluded in the same four. No fix was tried. At the pace of a return, the moves would need about 20 s, and a stop may take 10 s.

**Cost.** 500 jobs need about 20 s to use a returning worker. Up to 32 jobs move as before.

**Tests.** `ManyJobsTest.movesJobsToAReturningWorkerInBatches`, `RebalanceLimiterTest`.
