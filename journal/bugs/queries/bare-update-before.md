# `retractions: check` passed an `UPDATE_BEFORE` that had only a key

**Found by** an independent model tester of queries and SQL sinks. A null group got the count -1,000, and `job wait` succeeded.

**Cause.** `RetractionCheck` tested only `DELETE`.

**Fix.** It tests both kinds of retraction.

**Cost.** Not measured.

**Test.** `QueryEvaluationTest.rejectsARetractionThatHasOnlyAKey`
