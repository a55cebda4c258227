# One survey kept a lossy leader in office

**Found by** the simulator, seed 9101001905 at `081e97a5` (`DegradedMemberDoesNotLead`).

**Symptom.** A lossy leader still led after 9 s. No row was wrong.

**Cause.** The loss began 0.3 s before the end of a survey, and delayed the followers' last reports. They showed three blob nodes of five, so both followers counted as degraded, and neither could succeed until the next survey, 10 s later. A survey is ignored if the leader's delay is 120 ms, but its open round trips had lasted only 95 ms. The padded reports played no part.

**Fix.** A survey that finds a new difference is repeated after 1.5 s. The seed has the same events up to that point, and its leadership moves 3.9 s after the fault.

**Rejected.** Ignoring the survey whenever the leader is slow could pass the leadership to a follower that really is cut off.

**Cost.** One more survey for each new difference.

**Test.** `ReachSurveyTest.correctsOutdatedCountsOfTheFollowersWithinThreeSeconds`, which failed before the fix. A scenario that started the loss during a survey passed 2,000 seeds without the fix, and was dropped.
