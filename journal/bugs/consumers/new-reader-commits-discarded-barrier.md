# A new reader committed a barrier that a restore had discarded

**Found by** an independent model tester of the clients.

**Symptom.** The whole cluster was restored, and the log passed the epoch of a barrier that the application still held. A new reader committed it. That released saved rows that no reader had delivered, and every later reader stopped with "the log has a gap".

**Cause.** A commit named only the checkpoints that the committing reader had seen.

**Fix.** It also names the checkpoint of its barrier, so a leader that lacks it answers `FENCED`.

**Cost.** About 15 bytes in each commit, and one lookup in the history. A leader of 0.4.0 does not compare it.

**Test.** `SourceClusterRestoreIT.newReaderCommitsNoBarrierOfADiscardedEpoch`, which failed before.
