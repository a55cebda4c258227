# A rollback of the coordinators went unnoticed after a change of leader

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** The coordinators returned from directories that were 12 s old, 35 s before the blob nodes, and changed their leader once. No error appeared, all replicas of a blob were truncated, and 4,890 of 6,076 saved rows were gone after the current directories were restored.

**Cause.** Each piece of evidence was a number that the rolled-back history reuses. It committed empty checkpoints past the epoch of the watermark, and commands past its log index.

**Fix.** The watermark carries a hash of its checkpoint's record, which the history must contain unless it is evicted. A checkpoint of a log that was never submitted is evidence too. A leader saves no checkpoint of a source, and names no watermark, before it has checked three blob nodes.

**Rejected.** The Raft term, because a rollback reuses terms. Waiting for every blob node breaks the failover time. The first version waited for one node; the simulator showed that a node which had missed the lost checkpoints then got a watermark of the rolled-back history, and reported a false loss after the restore.

**Cost.** One more value in `checkpoint-mark`. After a change of leader, a cluster with fewer than three running blob nodes completes no empty checkpoints either. Failover time was not measured.

**Test.** `MetadataLossTest`; the scenario `rollback`, with the planted fault `ignore-checkpoint-fingerprint`.

## Lost commands after the last checkpoint

**Found by** an independent model tester of that fix.

**Symptom.** An embedded application staged 5,000 rows and stored their checkpoint, and all nodes were killed before the commit. The coordinators returned from an earlier copy, and changed their leader twice before the blob nodes started. No error appeared, and the saved rows were deleted.

**Cause.** Staged cuts and prepared checkpoints have no fingerprint. Their only evidence was the log index, which each new term advances.

**Fix.** A leader marks its commands once it has compared three blob nodes, and the state counts the marked ones. The watermark carries that count. A rolled-back leader marks nothing before the comparison, so it cannot overtake it. This covers commands of every kind.

**Rejected.** The last prepared checkpoint in the watermark. The log may forget one legitimately, and some engines prepare none.

**Cost.** Three bytes in each command, and one more value in `checkpoint-mark`. The count is replicated, so it needs feature level 0.5; below that the log index remains the only evidence.

**Test.** `MetadataLossTest.noticesALostCommandAfterTheLogIndexIsOvertaken`.

**Failed attempt below level 0.5.** I counted the commands at every level, and the loss of the expected failure `noticesALostCommandBeforeTheFinalization` was reported. But a member of 0.4.0 does not count. In a scripted run, a member that had applied the same commands without counting became the leader, and reported a loss where there was none. That would stop a cluster in an ordinary rolling upgrade, so the change was not kept. A watermark with each attempt's last staged cut was not built: a rolled-back leader closes and forgets a silent attempt without cuts, just as a current one does.

## A replica was truncated before three nodes were checked

**Found by** the same tester, once.

**Cause.** Checkpoints waited for three blob nodes, but the reply to the first one already carried deletions and truncations. That node may lack the watermark that shows the loss.

**Fix.** They wait for three nodes too.

**Cost.** A new leader with fewer than three running blob nodes frees no space. No row can be written then.

**Test.** `MetadataLossTest.deletesAndTruncatesNothingBeforeThreeNodesAreChecked`.

## The status did not name the wait for those nodes

A sink that gets no task until more blob nodes have been checked now shows them and the remedy. Test: `MetadataLossTest.namesTheUncheckedNodesForWhichASinkWaits`.
