# Three seeds missed the deadline for avoiding a degraded node

**Found by** the simulator, in 2,000 seeds of each range. No row was wrong.

| Seed | Symptom | Cause | Test |
|---|---|---|---|
| 3101001125 | A delayed blob node was not excluded | The check was wrong. The writers first used the node 36 s after the fault, and the check came 4 s later, after three failed probes of the five that are needed. The same run excludes it 5.5 s after the suspicion. No probe passed, so the comparison with earlier peers played no part. | `ExcludedNodeTest.excludesADelayedBlobNodeAfterFiveProbes` |
| 9101001905 | A lossy leader still led after 9 s | [An outdated survey](../consensus/survey-keeps-lossy-leader.md), fixed | `ReachSurveyTest` |
| 4101001748 | A lossy worker was excluded after 10.2 s, with a checkpoint of 351 ms | Only three of its first ten reports waited for a retransmission, and `RecentDelays` needs four. | `WriterMonitorTest.excludesAWorkerWithRareStallsWithinTenSeconds`, an expected failure |

The last one stays open. Three stalls of about 200 ms in ten seconds are also what pauses of a garbage collector cause, and `excludesTheOnlyLateWorkerAfterFourDelaysInTenSeconds` requires that three exclude nobody. The reports do not show the cause of a stall.
