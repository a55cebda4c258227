# An outside writer waits for ever for disk space

Found by the simulator, and recorded in `../../decisions/disk-budget.md`: the rows ahead of a barrier exceed the commit reserve.

**Cause.** Only a commit frees the space, and its barrier is behind those rows. No budget can serve them.

**Fix.** After 10 minutes, Flink's default checkpoint timeout, the writer fails with the error that the status shows.

**Cost.** A batch job that would have waited longer for new blob nodes must run again.

**Test.** `StagingLimitTest.writerFailsOnceItsRowsHaveFilledTheDisksForTenMinutes`.
