# A job with a hot split was backpressured far below its cap

**Symptom.** An independent model tester of the time bounds gave one of eight writers half of 20,000 rows a second, with a cap of 2.5 epochs. The job saved 15,860 rows a second with an empty backlog.

**Cause.** Each writer got an equal part of the room below the cap, and credit returns only at a checkpoint.

**Fix.** The room is [divided by demand](../../decisions/demand-shares.md). The tester's job then saved 20,023 rows a second, and was never backpressured. A grant is still limited to what the other writers do not hold, so the overshoot is unchanged.

**An earlier attempt** was left out because one run of `SmallDisksIT` found a blob node below its reserve. No division changes the sum of the credit, which is what the disk budget limits.

**Test.** `LimitDivisionTest.givesTheBusiestWriterCreditForAnEpochOfMoreThanHalfTheRoom`
