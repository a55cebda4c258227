# A backfill replaced and deleted newer rows

**Found by** an independent model tester of queries. The documented backfill of an `upsert` query left 0 of 875 current rows, and the text column of an `increment` sink stale.

**Cause.** The guard looked only for the aggregate `last`, and compared its names by case. `upsert`, and the columns that `increment` does not sum, keep the last value too.

**Fix.** `BackfillRules` asks the source whether the new input precedes that of another writer (`findOlderInput`), and refuses it for every sink that keeps a last value. That also covers records from before the other job's own start, for a sink without a query. Sums, counts and versioned rows are still accepted.

**Rejected.** Recording no start for such a sink changes the effect of a Raft command, and misses records that precede the job.

**Cost.** None on the row path. Only the commands check this, so a job of another cluster goes unnoticed if the command cannot read the table.

**Test.** `BackfillIT.refusesOlderRecordsForColumnsThatKeepTheLastValue`.
