# `consume --no-commit` ended at an order barrier

**Found by** an independent model tester of the consumers.

**Symptom.** It printed 2,000 of 3,000 rows, with exit code 0 and no notice.

**Cause.** The command commits nothing, so it ended at the first barrier that its reader had to commit.

**Fix.** A reader of all vnodes gets the epochs in order, so the leader lets it pass every barrier.

**Cost.** None.

**Test.** `OrderBarrierTest.readerOfAllVnodesDoesNotWait`.
