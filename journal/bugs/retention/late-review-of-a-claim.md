# A late review of a claim marked a healthy sink as unverified

**Found by** the simulator, seed 323773 at `e18c759f` (`NoInternalErrors`).

**Symptom.** After a failover that it should have followed by itself, a sink stopped with "the sink's progress is missing". No row was wrong.

**Cause.** A lane's claim arrived twice. The first copy was accepted, and the lane committed rows. The second waited 700 ms for its confirmation of the leadership, and was then compared with the new truncation points. That recorded a contradiction, whose verdict nobody read. A failover does not explain contradicted vnodes, so the next one stopped the sink. The order of reports was checked only on arrival.

**Fix.** A claim is reviewed only if its lane's newest report still carries it. A lane repeats its claim until it has a verdict. A coordinated sink's review was already serialized with its commits.

**Cost.** None. The replicated commands are unchanged.

**Test.** Without the fix, `StaleAnswerTest.claimWhoseReviewIsLateContradictsNoLaterTruncation` finds the contradiction.
