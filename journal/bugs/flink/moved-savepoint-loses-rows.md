# After a savepoint was moved, a restore of its predecessor discarded the savepoint's rows

**Found by** an independent model tester of the guards, from a limit that [the design](../../decisions/restore-of-a-predecessor.md) had recorded.

**Symptom.** A job was cancelled after a savepoint, whose 100 rows were staged. The savepoint was moved, and the checkpoint before it restored. The job ran without an error, and the 100 rows never arrived.

**Cause.** `MetadataFiles.isAbsent` took a missing `_metadata` file as proof that the savepoint had never completed. Flink supports moving a savepoint.

**Fix.** Only a path in a `chk-N` directory can be proven absent. The rule uses the path, so it also covers locations that 0.4.0 has recorded.

**Cost.** If a job ends while its savepoint fails, or an uncommitted savepoint is deleted, the next start needs `withDiscardPendingCheckpoint()` once. Periodic checkpoints are unchanged.

**Test.** `PredecessorRestoreIT.predecessorOfAMovedSavepointIsRefused`. It replaces a test that required the start to succeed once the savepoint's directory was gone, which was this bug.
