# `append` sinks ignored a `commit_interval` above 10 s

**Found by** an independent model tester of the core.

**Symptom.** With `commit_interval: 60s`, a sink made 7 transactions in 70 s.

**Cause.** A lane waited only while its oldest planned epoch was in the tail, which is 10 s long.

**Fix.** It waits while its newest planned epoch is in the tail and the rows fit in memory. A lane with a backlog still does
not wait.

**Cost.** Such a sink now lags by its interval, also for the last rows of a finite input.

**Test.** `LogDeliveryTest.keepsToACommitIntervalThatExceedsTheTail`.
