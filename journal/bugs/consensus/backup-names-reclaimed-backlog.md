# A backup of the coordinators named a backlog that had been reclaimed

**Found by** an independent model tester of restores.

**Symptom.** After an accepted loss, the restored sinks stopped at a blob that no node had. The manual promised the backlog of the backup without a condition.

**Cause.** The lost checkpoints had delivered those rows, and their blobs were deleted after the retention of 60 s.

**No fix is possible.** The rows exist only in the sink's later state. The log does not know of the backup, so it cannot keep them for it, and skipping them without the operator would be a silent loss.

**Change.** The manual states the condition on `retention`, and the commands that continue without those rows. I ran them on an external job: the new sink got all 1,000 later rows, and the replication was healthy again. A plain `sink add --from latest` was refused.
