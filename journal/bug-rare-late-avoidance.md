# Three seeds miss the deadline for avoiding a degraded node

**Found by** the simulator, in 2,000 seeds of each range.

| Seed | Fault | Symptom |
|---|---|---|
| 3101001125 | A delayed blob node | It is never excluded. |
| 4101001748 | A lossy worker among three | It is excluded only after 10 s, and a checkpoint of 351 ms falls into the period that must be settled. |
| 9101001905 | A lossy leader | It still leads after 9 s. Its followers were rated degraded, because they reached three blob nodes and it reached five. |

No row was wrong. The causes were not examined, and no fix was attempted.

**Test.** `TimeBoundIssuesTest.avoidsADelayedOrLossyNodeWithinItsDeadline`, an expected failure.
