# Jobs exhausted the heap of all coordinators at once

**Finder:** an independent model tester of the time bounds.

**Symptom.** After about 80 finished jobs of 32,768 vnodes, or 662 of 4,096, all three coordinators exited with `OutOfMemoryError`, and again at every start. No command could free memory.

**Cause.** Nothing limited the metadata. A snapshot also built the parsed record of every job at once, which is larger than the state, and all members take it at the same entry.

**Fix.**
- A snapshot serializes one job at a time.
- `MetadataSize` estimates the heap, and the leader refuses a new job, sink or split beyond 55% of its own. The state machine does not, because heaps can differ.
- The catalog keeps the splits of dropped jobs serialized. Its limit is 16 MiB of serialized bytes, and I found only by measuring that 72 dropped jobs held about 220 MiB.

**Measured**, as the leader's live heap with `-Xmx1g`, before the change of the catalog. `f5ba216e` was driven until all its coordinators had exited. The new code started on those disks in 35 s, refused a submission, accepted drops, and the running job's rows were exact.

| State | Estimate | Live heap |
|---|---|---|
| 91 finished jobs of 32,768 vnodes and splits | 833 MiB | 782 MiB |
| 10 more running jobs of 16,384 | about 110 MiB more, with a full history | 57 MiB more, without it |

Independent model testers of the fix found that the marks of a long retention were not reserved, at a submission, an update or a new sink; they are now. One also saw a coordinator with `-Xmx128m` exit within the limit, with ten running jobs of 32,768 vnodes.

**That exit** repeated. A heap dump before it had 107 MB live. The estimate had omitted 22 MiB of Raft's cached entries, the marks of the default retention, and 87 bytes for each vnode of a sink in truncations: a leader that is behind holds one in the lane, one in its queue and one in flight. With `-Xmx1g`, 19 jobs of 32,768 vnodes and four sinks had 430 MiB live against an estimate of 270, so the default heap was at risk too. The estimate now has these, the specifications and the actors, and the first 64 MiB of the heap are left out. Heaps of 128 and 384 MiB that were filled to the new limit ran for four minutes, with at most 34 and 106 MiB live. A leader that keeps up needs less than half of the estimate.

**Cost.** With the default heap a cluster holds about 170 running jobs of 4,096 vnodes, or 17 of 32,768 vnodes and splits. Serialization now runs on the coordinator's loop; that was not timed.

**Tests.** `MetadataBudgetTest.refusesAJobBeyondTheLimitUntilAnotherIsDropped`, `reservesMemoryForTheTruncationsAndMarksOfEverySink` and `countsTheOptionsOfAJob`. The two savings of memory were checked only on real processes.
