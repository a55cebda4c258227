# A failing worker returned after one probe while a job caught up

**Found by** an independent model tester of the time bounds.

**Symptom.** One job had been catching up for 30 s, and one of three workers froze every 12 s. Each freeze rolled back every job: four rollbacks in 48 s, against a promise of two in ten minutes.

**Cause.** `IngestCapacity` reported a shortage for any log that stayed saturated, even far above its usual rate. `NodeHealth` then readmitted every worker that had passed one probe, whatever its history. The rule for too many exclusions did the same.

**Fix.** A worker that has failed repeatedly serves its probation. The only exception is a log that is saturated at less than 1.1 times its usual rate, and it applies once.

**Failed attempt.** The first version compared with the smoothed usual rate. One stalled checkpoint halved that, so a real shortage looked like a catch-up in 1 of 20 seeds of `worker-shortage`. It now compares with that rate's recent maximum.

**Not changed.** That exception can cost a third rollback. The simulator's `worker-shortage` scenario requires it, because the job would otherwise fall behind for 90 s beside a worker that may be repaired. A worker also still returns at once if no other one can do the work.

**Cost.** A catch-up runs for up to 90 s without such a worker.

**Tests.** `WriterMonitorTest.keepsTheProbationOfARepeatedFailureWhileALogCatchesUp`, `endsTheProbationOfARepeatedFailureOnlyOnceForALogThatLosesRate`; `NodeHealthTest.keepsTheProbationOfARepeatedFailureWhileTooManyWorkersAreExcluded`.
