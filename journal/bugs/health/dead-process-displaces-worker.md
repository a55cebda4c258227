# A dead process's delayed heartbeat displaced its successor at a new leader

**Found by** a model's review of the code.

**Symptom.** By reading, one poll of an unknown incarnation replaced the session of a running worker, whose own polls would then be refused until the timeout.

**Cause.** The leader refused only the incarnation that it had itself seen replaced.

**Fix.** A process that is not new replaces a session only if that has had a single poll, which is all that a dead process can have in flight.

**Cost.** A new process whose first poll another leader has answered may wait up to 1.2 s for its predecessor's timeout.

**Test.** `StaleAnswerTest.delayedPollOfADeadProcessDoesNotDisplaceTheLiveOne`.
