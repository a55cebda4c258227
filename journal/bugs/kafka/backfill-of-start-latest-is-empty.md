# The backfill of a job with `start: latest` loaded nothing

**Found by** an independent model tester of queries. The copy of the job file resolved `latest` again, beyond its `end_offsets`, and succeeded with 0 rows.

**Cause.** Nothing compared the two, and the advice named only the end.

**Fix.** The advice adds the job's `start_offsets` if the copy has `start: latest`, and lists all topics at once. A submission whose start has passed its end is refused. With another `start`, one inverted partition is legitimate, as after retention, so only a wholly empty range is refused.

**Cost.** Not measured.

**Test.** `BackfillIT.namesTheRangeOfTheTableAsItIsNow`.
