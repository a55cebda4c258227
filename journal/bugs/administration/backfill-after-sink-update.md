# A backfill got the offsets of the sink's former table

**Found by** an independent model tester of queries. After `sink update` to an empty table, the advised `end_offsets` left 1,000 of 3,000 records uncounted.

**Cause.** A sink keeps its start offsets through `sink update`, and the Kafka source printed them for any table.

**Fix.** The advice has moved from the source's replay check to `BackfillRules.describeRange`. It is given only if all of the job's writers of the table have one start, and never wrote another table. Otherwise the refusal says that the end is unknown, and names the procedure that gives one.

**The first fix was incomplete.** It took two records with equal table ids for one table. An updated sink keeps the ids of its former table until its next claim, so the wrong offsets were still given while the sink was paused or its database was down, and for an instant otherwise. CI found that: the test failed once, in that instant. With the sink paused it failed every time. The command now reads the table's present ids, and both records must have them.

**Rejected.** The right offsets do not exist: a sink changes its table at truncation points, which have no source offsets.

**A regression.** An independent model tester of the runbook moved a sink to another server, and got no offsets where 0.4.0 gave the right ones. A claim on another system, in a table of the same name, now counts as the same table, because it needs the copied progress.

**Cost.** A table that has moved to another database of the same server gets no advice, although its start still holds. The guard accepts that range.

**Test.** `BackfillIT.namesTheRangeOfTheTableAsItIsNow`, before and after the claim, `namesTheRangeOfARenamedTable` and `namesTheRangeOfATableThatHasMovedToAnotherServer`.
