# Idle partitions kept their part of a source's rate limit

**Symptom.** An independent model tester of the Kafka source sent 6,000 records a second to one of three partitions, under a limit of 10,000. The job saved 3,353.

**Cause.** The leader divided the limit by unfinished splits, and an idle partition is never finished.

**Fix.** The limit is [divided by demand](../../decisions/demand-shares.md). The tester's job then saved all 179,992 records without lag.

**An earlier attempt,** `10a4ed2b`, was reverted because `RescaleIT` saved a row 1,707 ms late in one run on a loaded machine. It cannot have been the cause: that test's source is the generator, which paces itself, so the leader sees no rate limit and skipped the new code.

**Tests.** `LimitDivisionTest.givesABusyWriterTheRateOfAnIdleOneAndReturnsIt`, `SourcePollingTest.demandsALargerShareOfTheRowRateOnlyWhileItHasInput`, `DemandSharesTest`
