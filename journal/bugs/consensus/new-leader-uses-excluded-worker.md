# A new leader gave work to an excluded worker

**Found by** the simulator, seed 4000001620 at `cb8aa2fd` (`VerdictsSurviveTheLeader`). Later commits passed only because their schedules differ.

**Symptom.** For 0.4 s, all writers were planned on an excluded worker. No row was wrong.

**Cause.** The deposed leader went on answering heartbeats for 2.9 s, so the healthy nodes stayed with it. The excluded worker lost a packet, searched, and was the first node to reach the new leader. That leader had counted the healthy worker's timeout from the start of its term.

**Fix.** While only excluded workers have polled, the timeout of the others starts with the first heartbeat of a node that is not excluded, usually a blob node. The wait ends after 6 s, as before.

**Cost.** If the leader and all healthy workers fail together, the excluded ones start later by the time until that first heartbeat.

**Tests.** `ExcludedNodeTest.newLeaderWaitsForTheHealthyWorkerIfOnlyAnExcludedOneHasFoundIt` fails without the fix. `newLeaderUsesAnExcludedWorkerIfOnlyTheHealthyOneIsSilent` bounds the cost.
