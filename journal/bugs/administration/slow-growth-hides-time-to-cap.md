# With one shard of six down, the status had no time to the cap

**Found by** an independent model tester of the pipeline.

**Symptom.** The job reached its cap, and 0 of 37 scrapes had `job_time_to_cap_seconds`, so its alert never fired.

**Cause.** Growth below a quarter of the ingest, over 5.5 s, counted as noise.

**Fix.** `BacklogTrend` takes the shortest of four windows, up to 64 times as long, in which the change exceeds the ingest of one commit interval.

**Cost.** Up to 450 samples for each job. A backlog that has stopped growing shows a rising time to the cap for up to five minutes.

**Test.** `BacklogTrendTest`.
