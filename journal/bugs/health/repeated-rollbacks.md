# A failing worker cost more than two rollbacks in ten minutes

**Finder:** a model's audit of the tests' history.

**Crash loop: fixed.** With fewer than five other healthy workers, a restart ended any probation, so each crash cost a rollback. A repeated fault now keeps its probation whenever another worker can take the work. The worker still returns at once if the others fall behind, or if too many are excluded. The cost: after a second fault in ten minutes, a small cluster runs for 90 s with one worker fewer. Tests: `TimeBoundIssuesTest.rollsBackAtMostTwiceForACrashLoopAmongThreeWorkers`, `NodeHealthTest`; the simulator's crash loops also have two or three workers now, and its seeds from 4,500,000,000 check the early return. With exactly two workers they also catch the planted fault `ignore-saturation` (`../../decisions/weakened-tests.md`).

**A regression of that fix.** An independent model tester cut the only other worker from the blob nodes during such a probation, and no row was saved for 92 s: only healthy workers served for comparisons. A worker that passes its probes now serves too, and returns if the others fail. Test: `usesAWorkerOnProbationIfAllOthersLose`.

**A fault every few minutes: not possible.** A repaired worker must be back within two minutes. One that fails every three minutes behaves exactly like a repaired one for those two minutes, so it is back before each fault, and its writers' uncommitted rows are lost each time: four rollbacks in ten minutes. No rule meets both bounds. The return is kept, because a rollback costs about a second and no row. Expected failure: `rollsBackAtMostTwiceForAWorkerThatFreezesEveryThreeMinutes`.
