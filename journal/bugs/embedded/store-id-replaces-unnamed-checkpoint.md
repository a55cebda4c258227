# An application with a store id replaced the checkpoint of one without

## Found

An independent model tester of the consumers. None of the first application's 100 saved rows reached the sink.

## Cause

A client without a store id recorded no location, so there was nothing to compare.

## Fix

It records the empty id. Two clients without an id still count as one application, because their requests equal those of a restart.

## Cost

An application that gains a store id while it has an uncommitted candidate is refused, like one that changes its id.

## Test

`OwnershipIT.applicationWithAStoreIdCannotReplaceTheCheckpointOfOneWithout`

## Failed attempt for two clients without an id

I gave each such client a random id. The second application was then refused, as `OwnershipIT.embeddedApplicationsWithoutStoreIdsCannotReplaceEachOthersCheckpoint` expects. But both seeds of `EmbeddedWriterIT.tablesMatchTheModelThroughCrashesAndChangesOfTheRanges`, run without a store id, failed with "another may have stored epoch 5" or 11. They passed without the change. An application that crashes between creating and storing a checkpoint could no longer restart, so the change was not kept.

That restart and a second application send the same requests: each restores the predecessor, opens a writer and creates the same epoch. The first must continue, and the second must stop. Requiring an id would refuse programs that follow the manual of 0.4.0.

## The fix of 0.6.0

The failed attempt was too wide. Only an application's own store can give it the checkpoint of epoch 4 or 10, so restoring one proves the identity. The initial checkpoint is the only one that everybody has. So a client without an id now uses a random location only for epoch 1.

A restart is refused only after a crash between the first `createCheckpoint` and its storing, and `discardPendingCheckpoint` ends that. Two deployments that start from copies of one state still count as one application, as they would with a copied store id. A mandatory id would have broken every program without one. Tests: `OwnershipIT.embeddedApplicationsWithoutStoreIdsCannotReplaceEachOthersCheckpoint`, formerly the expected failure, and `applicationWithoutAStoreIdDiscardsAFirstCheckpointThatItHasNotStored`.
