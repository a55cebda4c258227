# A refused `job update` had applied its other changes

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command refused `partitions` for equal timestamps, after it had added a column and set `retention: 0s`.

**Cause.** With a backlog, the first step committed the whole file and only held the readers. Planning, and so the refusal, came later.

**Fix.** The first step plans every stage of the existing records before it commits anything.

**Cost.** The stages are planned twice. A record that a producer misplaces during the command can still refuse a later step.

**Test.** `KeyOrderTest.refusesALaterStageBeforeItReleasesTheFirstEvenWithABacklog`.
