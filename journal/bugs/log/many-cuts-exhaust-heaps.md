# Uncommitted cuts exhaust the heaps of coordinators and readers

Found by an independent model tester of the Flink sink and the embedded writer. About 900 cuts of 32,768 vnodes, with 49 MiB of rows, ended two of three coordinators. An epoch of 3,600 cuts ended its reader at every start. A model's review added that a restart loop keeps each attempt.

**Cause.** Both sides held four parsed numbers for each vnode of each cut, and only row bytes had a limit.

**Fix.** The coordinator keeps cuts serialized, compresses them from the 17th, and merges the counts of automatic cuts, at which no commit ends. At 64 MiB it fails the writer; withholding credit would block the barrier that could commit them. Closed attempts that no prepared checkpoint names are discarded after eight restarts, or after one if they are large.

A lane reads an epoch's indexes in parts and keeps one sum for each vnode. The 3,600 cuts are now delivered in 10 s with the default heap.

The first version of that lost rows: a plan for an empty epoch took the sums of the unfinished epoch after it. An independent model tester found it, with 100 of 2,160 rows delivered.

**Cost.** A lane checks row counts for each epoch and no longer for each cut, and reads the last index of a blob twice in an epoch with over 1 MiB of them. Earlier releases cannot read a snapshot with compressed cuts correctly.

**Test.** `StagedCutsTest`, `StagingLimitTest`, `ManyCutsTest`, `CheckpointOwnershipTest.restartLoopKeepsABoundedNumberOfAttemptsAndTheStoredCheckpoint`.
