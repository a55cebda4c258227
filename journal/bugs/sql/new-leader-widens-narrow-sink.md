# A new leader restarted the tasks of a lightly loaded PostgreSQL sink

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** 3.6 s after each change of leader, one connection became eight, and shrank again later.

**Cause.** The demand of `ConnectionLimit` is not replicated, and started at its maximum.

**Fix.** It starts at the width of the adopted plan.

**Cost.** None.

**Test.** `ConnectionLimitTest.keepsTheNarrowPlanOfAnEarlierLeaderUntilTheLoadRises`.
