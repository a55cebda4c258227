# `sink add --replace` on a running job wrote an epoch twice

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a worker's assignments 400 ms late, a table had 1,670 rows for 835 distinct ones.

**Cause.** The log poll of the replaced sink's lane was held across the removal, and was answered with the next epoch from the captured sink. The successor wrote that epoch too.

**Fix.** `LogLocator` looks the sink up again at the answer, and fences the lane if it is gone.

**Cost.** None.

**Test.** `StaleAnswerTest.heldPollOfARemovedSinkLearnsOfNoLaterEpoch`.
