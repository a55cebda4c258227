# With many splits, one killed worker stopped all jobs

**Finder:** an independent model tester of the time bounds.

**Symptom.** With 22 jobs of 32,768 splits, one killed worker cost a checkpoint of 12.5 s, 14 generations, and verdicts against both healthy workers and the leader. The end of one job alone moved a healthy leader. By reading, assignments above 64 MiB never arrived.

**Cause.** Each change of any job resent all of a worker's assignments. The worker's next poll is its heartbeat, so the time to build, send and parse that reply counted as its silence, and each verdict caused more such replies.

**Fix.** A poll names the assignments that the worker has, and the reply holds about 1 MiB of the rest (`AssignmentPager`, `AssignmentAssembler`). A writer starts as soon as its last split has arrived, the smallest first. Ids differ between leaders, so no assignment has parts from two. A probe carries at most 1 MiB of a job's splits.

**First attempt.** Paging alone ended the false verdicts, but the checkpoint still took 3.0 to 4.1 s. The leader built every lane's truncation points for every page, and reviewed each sink's 32,768 vnodes twice a second. It now builds only what it sends, and reviews such a sink every 1.5 s.

On eight cores of a machine with a load average of 45 to 140, the small job's longest checkpoint after a killed worker was:

| Code | ms | False verdicts |
|---|---|---|
| `f5ba216e` | 6,832 | 20 generations, and a leader move |
| Paging alone | 2,993, 3,451, 3,316, 4,101 | None |
| Now | 1,427, 1,365, 1,190; a large job 2,076 to 2,849 | None |

A killed leader took 3,295 ms for the small job and 4,068 ms for a large one, once. It resends all 700,000 splits (expected failure: `MetadataBudgetTest.resendsNoSplitsAfterAChangeOfLeader`). So many jobs need a coordinator heap above the default; these last runs had 1,600 MiB.

**Cost.** Added protocol fields; about 10 bytes in each heartbeat for each writer and lane.

**Tests.** `AssignmentPagerTest`, `MetadataBudgetTest.sendsAWorkerOnlyTheJobsThatHaveChanged`.
