# After `force-join` no job ran, and the error's remedy deleted the backlog

**Found by** an independent model tester of the storage layer, who also saw a short rollback delete blobs; a model's review of the code found that the guard lasted one term.

**Symptom.** After an accepted loss of 65 s of entries, each job stopped at a blob that was newer than the metadata. The error advised emptying that node, and then the next. The sink got 4,161 of the 84,178 surviving rows. A rollback of under a minute raised no error, and standby blobs with saved rows were deleted as empty. A single coordinator's status did not say why it waited.

**Cause.** Nothing recorded either the loss or its acceptance. The only evidence was a blob id in a full inventory, which a new leader did not wait for, and standby blobs are allocated ahead.

**Fix.** `MetadataGuard` replicates the loss, so that it outlasts the term. Every heartbeat now has the node's highest blob id and the last checkpoint that a leader has named, which the node stores every 5 s. A leader that joined by force, or finds the file `force-join`, accepts the loss: one command marks the unknown ids as deleted and skips a million more, for nodes that are down. No error advises emptying a disk. A new leader starts no maintenance before the inventories have arrived.

**Rejected.** A counter of checkpoints in the replicated state would differ among members that are upgraded from different snapshots.

**First attempt.** It ended no generation. An independent model tester found that a paused combining lane then kept what it had read ahead, and wrote 3,998 rows of the lost checkpoints. The acceptance now replaces all lanes and writers, and skips a million generations, since workers and targets know those of the lost history. Another tester then showed that a sink which returned before the acceptance still got 3,682 such rows, so no lane is assigned while a loss is known.

**Cost.** Two new commands. One small synced file on each blob node every 5 s. Coordinators that are restored from a backup now stop the jobs until the loss is accepted. A rollback of less than 5 s still goes unnoticed if all blob nodes restart too.

**Test.** `MetadataLossTest`, `DiskDamageTest.acceptsALossWhileLeadingOnlyOnceTheOperatorCreatesTheFile` and `MaintenanceTest.reportsTheLastCheckpointMarkAfterRestart`.
