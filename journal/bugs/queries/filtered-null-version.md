# A filtered row with a null version deleted its key

**Found by** an independent model tester of queries and SQL sinks. Under `WHERE version IS NOT NULL`, 500 of 1,000 keys were deleted and 500 fell to a lower version.

**Cause.** `PlanEvaluator` turned each filtered row into a delete. Without a version, that is a tombstone, which wins against every version and lets versions restart.

**Fix.** The evaluator skips a filtered row whose version is null or not finite. It reads `version_column` from the sink's options, so stored plans need no change.

**Cost.** Not measured.

**Test.** `QueryEvaluationTest.skipsAFilteredRowWithoutAValidVersion`
