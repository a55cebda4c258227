# Rows were saved after `job pause` and `sink wait`

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a checkpoint interval of 10 s, the runbook's change of shards ended with 1,503 rows for 1,000 keys, or with a total of 28,164 in place of 30,000. Every command exited 0. The old sink committed 3,557 rows while the operator moved its table.

**Cause.** A pause only withdrew the credit. The rows that the writers held were saved by the next barrier, and `sink wait` takes the last committed epoch as its goal.

**Fix.** The status has `pause_pending` while a writer holds credit or bytes that no checkpoint has saved; the credit table already counts both. `job pause` waits for it to end. Meanwhile a barrier follows the last one after 2 s, so a long interval does not delay the command. `sink add --replace` uses the same field in place of a guess.

**External jobs.** The command cannot wait there: a paused Flink writer blocks its barriers, so its staged rows may never commit. It prints that a checkpoint can still save rows, and the runbook stops the engine's job for a change of shards.

**Cost.** `job pause` takes up to a checkpoint longer, and fails after its timeout while no checkpoint completes. One status field.

**Tests.** `WriterPollTest.pauseIsPendingUntilAnEarlyCheckpointHasSavedTheRowsOfTheWriters` and `JobChangeIT.savesNoRowAfterAPauseHasReturned`; both fail without the fix. The tester's script is exact.
