# A new sink got epochs that were saved during its check

**Found by** a model's review of the code.

**Symptom.** `sink add`, `sink update` and `job update` check the saved rows against a requirement that the job gains, and then commit. The job went on saving without the requirement. If it passed a compacted record in between, or the topic grew, the sink got those epochs with no error. The interval included the scan of the whole topic, because the offsets were read before it.

**Fix.** The job's record has a digest of its offsets, and the change names it. At other offsets the coordinator refuses with `OFFSETS_CHANGED`. `RequirementCommit` scans once, and then reads the offsets, repeats only the cheap part of the check, and commits. The cheap part reads the partition count after the offsets, so every saved record was written under that count. The commit fences the writers. After five refusals the command pauses the job until it has committed.

**Rejected.** Repeating the whole check under a pause, as `job update` does for its offsets, stops a live job for a second scan. Comparing epochs never succeeds with a short interval, because a paused job still checkpoints.

**Cost.** Two protocol fields and an error code. A digest of the offsets for each detailed record and each such command. Nothing on the row path.

**Tests.** `JobChangesTest.startsNoSinkInAnEpochThatFollowsTheCheckOfItsRequirement`, `RequirementCommitTest`, `KeyOrderTest.repeatedCheckOfSavedRowsOmitsTheScanAndNoticesAGrowth`. Each fails with its part of the fix taken out.
