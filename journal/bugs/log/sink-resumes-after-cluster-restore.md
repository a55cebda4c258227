# A sink that was ahead resumed after a restore of the whole cluster

**Symptom.** An independent model tester of the core restored the coordinator and the blob nodes, and not the sink's table. The sink stopped as ahead of the log. Two checkpoints of equal size later it ran again, without the 1,000 saved rows of the reused epoch.

**Cause.** No blob node showed the loss, so none was accepted and no limit was recorded. The stop was only the worker's comparison with the present head.

**Fix.** From feature level 0.5, the review of a claim compares it with the saved sequences. If it is ahead, those become the limit of its vnodes, as after an accepted loss. Other vnodes get no limit, because their running tasks could pass it with saved rows.

**Limit.** A claim that comes only after the log has passed the sink, with equal row counts, looks like a commit whose reply was lost. Progress has no checkpoint's identity that could tell them apart. That restore is outside the fault model.

**Tests.** `ClaimReviewTest.keepsAStoreThatWasAheadStoppedAfterTheLogHasPassedIt`. `SinkCommitTest.stopsWhenTheTableHoldsRowsThatTheLogLacks` now has a log of five rows, since its former case stops at the claim; that case is `stopsAtTheClaimWhenTheTableHoldsMoreRowsThanTheWholeLog`.

**Below feature level 0.5,** the leader replicated each such claim, and the members applied it as an accepted one. A model tester of this fix found that by reading. The leader now stops the task without a command. Test: `UnfinalizedIssuesTest.replicatesNoClaimThatIsAheadOfTheLogBeforeTheFinalization`.
