# A deposed leader's answer started a writer twice in one generation

**Found by** an independent model tester of the core; a model's review of the code found the other stale answers.

**Symptom.** A woken former leader answered a worker's heartbeat without its writer. The real leader then assigned the same generation again, from its first offsets. A source that draws new keys on a replay gave 404 rows for 393, with no error.

**Cause.** The leader answered without confirming its leadership, the worker forgot a generation once it was withdrawn, and the commit compared only the sequences of the vnodes in the cut.

**Fix.** Three independent layers.

- `AnswerGuard` has a majority confirm the leader before any answer that could undo a successor's: assignments that replace another term's, every refusal, a rejected report, a fenced or resumed lane, and committed offsets. A worker has one poll open, so its assignments now follow the order of the terms.
- `WriterHost` never starts a phase that it has closed.
- Each cut names the row count and a hash of all its writer's offsets at its start. The leader follows the same position from the assignment through the accepted cuts, and rolls back at a difference. The check is not in the state machine, so members of different releases cannot diverge.

**Rejected.** Ignoring lower terms, or generations below the highest started, would stall the workers of restored coordinators.

**Cost.** One round trip among the coordinators for those answers, none of which is part of a steady checkpoint. One added field in each checkpoint report.

**Test.** `StaleAnswerTest`, `WorkerTest.neverRestartsGenerationThatAStaleAnswerHasWithdrawn` and `WorkerTest.startsEachCutWhereThePreviousOneEnded`.
