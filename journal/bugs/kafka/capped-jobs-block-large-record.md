# Jobs at their cap blocked another job's large record

**Found by** an independent model tester of the Kafka source. Beside 15 capped jobs, a record of 24 MB was never read, without an error.

**Cause.** The shares add up to half of the pool, and a request above three eighths does not fit beside them. Only an account above its share had its readers closed.

**Fix.** For such a request, an account that holds memory and has had no grant for a second also counts as blocking.

**Cost.** Not measured.

**Test.** `MemoryPoolTest.reportsStalledAccountsWithinTheirSharesThatBlockALargeRequest`.
