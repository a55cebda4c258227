# A valid Flink restore is refused, and stale attempts keep their rows

Three limits that `../../decisions/external-checkpoints.md` lists as open: a restore that repeats over 10,000 commits, a savepoint that only empty epochs follow, and an attempt that opens after the rightful one.

**Cause.** The history had evicted the first commits; any later epoch made a savepoint older; and a commit discards only earlier attempts.

**Fix.** An evicted commit succeeds if its run has committed at least that epoch. A restored job continues at the head if its checkpoint is in the history and no later epoch has rows. A prepare by an open attempt discards later closed ones that no prepared checkpoint names.

**Cost.** None known. Checkpoints and attempts of earlier releases keep the first and the third limit.

**Test.** `CheckpointOwnershipTest`: `restoreRepeatsMoreCommitsThanTheHistoryHolds`, `emptyEpochsMakeNoCheckpointOlder`, `attemptThatOpenedAndClosedBesideTheRunningOneIsDiscarded`.
