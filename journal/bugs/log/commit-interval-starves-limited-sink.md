# A sink with `commit_interval` stayed behind under `rows_per_second`

**Symptom.** An independent model tester paused an `append` sink with an interval of 10 s and a limit of 1,000 rows a second, behind 850. It then reached only 80 to 88% of its limit, and its backlog grew. With a simulated clock, a sink delivered 43 rows a second of an input of 88, under a limit of 100.

**Cause.** A transaction commits when the rate limit would make it wait between two epochs. That did not count as full, so the next one waited for the interval, during which at most 4 s of tokens accumulate.

**Fix.** The interval does not apply after a transaction that the rate limit has ended.

**Cost.** A sink near its limit commits about once for each epoch until it has caught up.

**Test.** `SinkRateLimitTest.keepsUpWithInputBelowTheLimitUnderACommitInterval`
