# A shard that was down took the sink's rate limit

**Symptom.** An independent model tester of the main job stopped one of two shards under a limit of 6,000 rows a second. The other got 1,550 of its 2,190 rows a second, and was 22 s behind after 70 s.

**Cause.** The limit was divided in proportion to the sink tasks' backlogs, and that of a stopped task grows without bound.

**Fix.** The limit is [divided by demand](../../decisions/demand-shares.md), which also covers a shard that is slow or hangs. The healthy shard was then 1.6 s behind after 70 s.

**Tests.** `LimitDivisionTest.givesAHealthySinkTaskTheRateOfAStoppedOneWithABacklog`, `SinkRateLimitTest.demandsMoreDuringABacklogAndNothingDuringAnOutage`
