# A long checkpoint interval falsified all rates

**Found by** an independent model tester of the pipeline.

**Symptom.** With 15 s, a steady 2,000 rows/s showed as 0 or 6,600, and 31 of 46 scrapes had no time to the cap.

**Cause.** `RateMeter` had a fixed window of 5.5 s.

**Fix.** The window is 5.5 checkpoint or commit intervals. An external job's interval is the gap between its last two checkpoints.

**Cost.** With a long interval, a rate follows a change more slowly.

**Test.** `RateMeterTest.reportsASteadyRateBetweenRareSteps`, `BacklogTrendTest`.
