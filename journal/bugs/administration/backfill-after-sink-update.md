# A backfill got the offsets of the sink's former table

**Found by** an independent model tester of queries. After `sink update` to an empty table, the advised `end_offsets` left 1,000 of 3,000 records uncounted.

**Cause.** A sink keeps its start offsets through `sink update`, and the Kafka source printed them for any table.

**Fix.** The advice has moved from the source's replay check to `BackfillRules.describeRange`. It is given only if all of the job's writers of the table have one start, and never wrote another table. Otherwise the refusal says that the end is unknown, and names the procedure that gives one.

**Rejected.** The right offsets do not exist: a sink changes its table at truncation points, which have no source offsets.

**Cost.** A sink whose database has moved by a dump and `sink update` gets no advice, although its start still holds. The guard accepts that range.

**Test.** `BackfillIT.namesTheRangeOfTheTableAsItIsNow`.
