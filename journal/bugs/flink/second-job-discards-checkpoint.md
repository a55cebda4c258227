# A second application discards a stored checkpoint

Found by an independent model tester of the Flink sink and the embedded writer. A batch job entered while a streaming job waited for its restart, and its commit deleted 5,009 rows of a completed checkpoint. A paused embedded instance committed in its successor's stead, which left 200 of 300 rows. The manual also admitted that a start without state loses a pending commit.

**Cause.** Ownership was a lease of polling writers, and the log could not tell a stored checkpoint from abandoned cuts. A new leader had no leases, and two deployments with one fixed job id had the same owner.

**Fix.** The engine prepares each checkpoint through Raft before it stores it. Until that epoch is committed, other chains are refused, and so are earlier writers of the same chain. A new leader starts with a lease for each open attempt. The owner includes a token that is drawn with the job graph. A restarting job waits for one that entered while nothing was pending, and continues after its epochs.

Rejected by reasoning: refusing while any rows are staged, since nearly every cancelled or failed job leaves some; and fencing at the restore, since each process of one embedded application may restore.

An independent model tester then showed that a job from a savepoint that only empty epochs follow replaced a completed checkpoint. That is now refused while another run has a prepared one. It is not refused if the restored state is the direct predecessor, which includes a second embedded application at the initial checkpoint. The log sees the same requests as after a crash between a prepare and the store, where that state is the newest. The new run reads its input from there, so rows are lost only if its input differs (`runFromThePredecessorOfAStoredCheckpointIsRefused`).

Two more cases remain. A job that commits between the stages of a batch job makes that job fail with nothing committed. If a resumed instance overwrites its successor's checkpoint in the application's store, the log cannot know which write came last; that needs a compare-and-set in the store.

**Cost.** One more Raft entry for each checkpoint, not timed. `createCheckpoint` now calls the cluster. A start without state is refused if its predecessor ended between a prepare and the commit, until that job is restored or the checkpoint is given up. New clients need new coordinators.

**Test.** `CheckpointOwnershipTest`, `OwnershipIT`. The expected failure is `batchJobCommitsAfterAnotherHasEnteredBetweenItsStages`: the log cannot tell a batch job that waits for a slot from one that has failed, whose rows the next commit must free.
