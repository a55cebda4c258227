# A superseded `ConsumerJob` overwrote its successor's totals

## Found

An independent model tester of the consumers. A frozen process resumed after its successor had finished, and left 24,179 of 100,000 rows in the state file.

## Cause

The example replaced its file at each barrier, without the compare-and-set that the manual requires. A reader delivers prefetched barriers before it learns that it is fenced. `EmbeddedJob` had the same flaw.

## Fix

`ConsumerJob` compares and replaces the file under a lock. `EmbeddedJob` holds the lock while it runs, because a successor's restore would discard a checkpoint that its predecessor can still store.

## Cost

A process that is frozen while it holds the lock delays its successor until it resumes or ends. The tester's script met that, and was extended to resume the first process then.

## Test

`ExamplesIT.consumerJobCountsEachRowOnce`. The lock of `EmbeddedJob` has no test of two processes.
