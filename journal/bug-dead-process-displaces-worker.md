# A dead process's delayed heartbeat displaced its successor at a new leader

**Found by** a model's review of the code.

**Symptom.** In a scripted test, one poll of an unknown incarnation replaced the session of a running worker, whose own polls would then be refused until the timeout.

**Cause.** The leader refused only the incarnation that it had itself seen replaced.

**Fix.** A process that is not new replaces a session only if that has had a single poll, which is all that a dead process can have in flight.

**Cost.** A restarted worker of 0.1.0, which does not say that it is new, waits up to 1.2 s.

**Test.** `StaleAnswerTest.delayedPollOfADeadProcessDoesNotDisplaceTheLiveOne`.
