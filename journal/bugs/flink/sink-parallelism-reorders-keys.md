# With `sink.parallelism`, the SQL sink saved a key's rows out of order

**Found by** an independent model tester of the Flink connector.

**Symptom.** An insert-only query with an event-time column wrote a table without a `PRIMARY KEY`, whose `sink.parallelism` differed from the job's. 499 of 1,000 keys ended stale in an `upsert` sink, with no error.

**Cause.** The sink reported its parallelism to the planner. The planner gave it to its timestamp inserter, which precedes the sink's shuffle, and connected that operator round-robin.

**Fix.** The sink sets the parallelism only on its own operators. The inserter still starts a new chain in this case, because a generated operator id depends on whether the operator's output is chained, and savepoints have the former ids. An updating query without a `PRIMARY KEY` may now have a `sink.parallelism`, which Flink used to refuse.

**Cost.** Not measured.

**Test.** `SqlSinkIT.sinkParallelismKeepsTheOrderOfAKey`. Its first version passed without the fix, because an implicit cast made Flink drop the event-time attribute.
