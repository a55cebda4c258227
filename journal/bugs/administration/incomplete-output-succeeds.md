# Commands succeeded with incomplete output

**Symptom.** `log rows --epoch` over a reclaimed range printed 0 of 600,000 rows and exited with 0. A complete read of committed rows had the same notice. `job history --after-epoch` likewise omitted evicted checkpoints, and every command ignored a failed write to standard output.

**Cause.** The coordinator lists only the blobs that still exist, so a reclaimed epoch looks like an empty one.

The options for `log rows` were judged by counterexamples:

| Option | Verdict |
|---|---|
| Fail for every epoch that all sinks have committed | Fails throughout the retention, while all rows exist. |
| Fail for every released epoch | An idle vnode is released up to the head, and an open blob keeps its released rows. |
| Compare the printed rows with the history's `row_count` | Says nothing under `--vnode` or `--limit`, or beyond 10,000 checkpoints. |
| After the read, prove each released epoch from its indexes | Chosen. Reclaimed rows never return, so a later proof holds for the read. |

**Limit.** The proof can fail although the output is complete: a released epoch has a writer without rows, and it has left the history or another writer's rows outside `--vnode` are gone. The command then fails, and has printed the rows. It also fails for a vnode without rows in a reclaimed epoch. If epoch 1 had a row in vnode 0 and epoch 2 one in vnode 1, then `--epoch 2 --vnode 0` is complete; with the rows in the other order it is not. Both leave the same row counts of epochs, the same sequences of vnodes and no blob. Only a count for each vnode and epoch would separate them, and the indexes that had it are reclaimed. The expected failure is `IncompleteOutputIT.logRowsSucceedsForAVnodeWithoutRowsInAReclaimedEpoch`.

A closed pipe stays a success, because its reader has asked for no more. Java reports both write errors alike, so the command looks at the file type of standard output.

**Test.** Both tests of `IncompleteOutputIT` failed before the fix, one with 1,543 of 3,076 rows and exit code 0. `IncompleteOutputTest` covers the history and the write error.
