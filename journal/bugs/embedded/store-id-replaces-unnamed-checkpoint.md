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
