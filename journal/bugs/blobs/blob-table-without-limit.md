# The blob table had no limit

**Finder:** a model's review of the code.

**Symptom.** Not run to the end. A worker adds a blob to each job every 30 s at any rate, and 347,640 blobs took 406 MiB. A long retention or a paused sink would therefore stop all coordinators within days, and at every start.

**Fix.** Blobs get the part of `MetadataBudget` that the jobs leave. At 80% of it, retention beyond 60 s is released one mark at a time. Each release waits for the previous one's deletions, because these take seconds and the whole retention would go meanwhile. At 100%, a job gets no credit. A job with less than an eighth of an equal part is exempt from both, so one paused sink does not stop the others.

The runbook's 36 h with 60 workers are 259,200 blobs, or 309 MiB, which is below the 80%.

**Not built.** Fewer blobs for a long retention, by a later rotation. It would change how soon space is freed and how much a repair copies.

**Cost.** The leader sums the estimate on each tick, in time linear in the jobs and sinks.

**Tests.** `MetadataBudgetTest.throttlesAJobWhoseBacklogFillsTheBlobTableUntilItIsDelivered` and `shortensALongRetentionBeforeItFillsTheBlobTable`.
