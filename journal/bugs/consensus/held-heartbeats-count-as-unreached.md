# A new leader gave up because it "reaches 0 workers"

**Found by** the [full-size upgrade](../../measurements/full-size-pipeline.md). An independent model tester of the time bounds derived a cause from the code.

**Cause.** A leader holds each worker's first heartbeat until a majority has confirmed it, which takes long if its only follower is cold. The workers then probe the followers, but not the leader, and they learn of a survey only from an answer. So the leader counted no worker, and passed the leadership to the slow follower.

**Fix.** A survey counts each worker whose heartbeat the leader has held for 500 ms. A follower also keeps the connections for its first confirmation open.

**Test.** `DegradationDeadlineTest.keepsANewLeaderThatHoldsTheHeartbeatsForItsConfirmation`, which saw a second election without the fix. It was not reproduced on real processes, so this is a sufficient cause of that run's move, and not a proven one.

**A second cause.** With 500 jobs on one core, a saturated new leader resigned because "it does not reach 4 workers". A leader that had heard no worker for 250 ms moved on their first probes, even while its own loop was late. Such a leader now waits for a survey. Test: `LeadershipPolicyTest.movesOnTheFirstProbesOfWorkersOnlyIfTheLeadersLoopIsPunctual`.
