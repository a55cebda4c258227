# An engine's checkpoint that exceeds its disk share stops the job

**Found by** the simulator, once its small-disk seeds had their original engine again (`../../decisions/weakened-tests.md`). 12 of 100 seeds stalled.

**Symptom.** The job saves nothing, and status shows `uncommitted rows fill the job's disk space` after 30 s. In one seed the job had a cap of 20,000 bytes and 29,060 staged bytes, while two idle jobs each had an effective cap of 203,684 bytes. No row was wrong.

**Cause.** Staged rows leave only after a commit, and the barrier waits behind rows without credit. If the caps exceed the disks, every byte is some job's share, and a job gets at most its own share and one commit reserve.

**Why no budget serves every case.** The leader cannot know how many rows precede the barrier. Space that it lends from an idle job's share cannot be taken back if the barrier does not come, and that job would then be throttled inside its share. One of the two promises must fail.

**Failed attempts.** Two forms of lending were built in `DiskBudget`, and run on its own, without a cluster. The disks hold 9,000 bytes. A job with a cap of 800 stages all that it can, commits, and its sink goes down. Then the sink of an idle job with a cap of 5,000 and a share of 6,250 goes down too.

| Budget | The first job stages | The second job reaches |
|---|---|---|
| Unchanged | 1,746 | 6,253 |
| Half of the free space is always available | 8,999 | 250 |
| The share grows with the staged bytes, up to an equal share | 4,235 | 4,235 |

Both throttle a job below a cap that the disks were sized for, because of another job, and saved rows cannot be taken back. Neither was kept. Space that is guaranteed to nobody is lent already.

**Partly fixed.** The seed above had idle jobs whose caps exceeded the disks. Such a job is throttled below its cap in any case. The share of an external job now grows to twice the staged bytes of its open writers, at the expense of those jobs only, up to an equal share. Beside a job with an unlimited cap, the first job stages 4,235 bytes instead of 1,000 and one reserve. Beside the job with a cap of 5,000 nothing changes. Closed writers do not count, so restarts add nothing.

**Way on.** The simulator now follows the error's advice. In one run of 1,000 seeds, 61 showed the error. A higher cap was enough for all but 5, and those passed with more blob nodes.

**Test.** `DiskBudgetTest.admitsAnExternalCheckpointAboveItsShareOnEmptyDisks`. The expected failure is `admitsAnExternalCheckpointBesideAnUnusedShareThatCoversItsCap`.
