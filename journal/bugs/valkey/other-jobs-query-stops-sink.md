# A dropped job's query stopped a versioned sink on its prefix

**Found by** an independent model tester of the fixes of the Valkey sink. After a job with a wider schema had used the prefix, the next sink failed for good with `ArrayIndexOutOfBoundsException`. A running sink of 0.4.0 stopped at the upgrade. It was a regression of [following a renamed version column](replacement-forgets-versions.md).

**Cause.** The names of the version column were looked up in the query of every predecessor, against this log's schema. Another job's query has the column indexes of its own log.

**Fix.** Only the sinks of the same job are looked up. The SQL and Iceberg sinks did not have the mistake.

**Cost.** None. Another job's versions count under the sink's own column name, as before.

**Test.** `SuccessionTest.resolvesNoQueryOfAnotherJobAgainstItsOwnSchema`
