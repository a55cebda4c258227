# `log rows` printed exchanged blocks under the wrong epochs

## Found

An independent model tester of the encryption. Two encrypted blocks were exchanged in all replicas, and their indexes got the new checksums.

## Cause

`RowInspector` discarded the block's tag, which is all that binds it to its log, generation and segment, and did not check the index's identity.

## Fix

It compares both with the location that the coordinator has listed, as the readers do.

## Cost

One comparison for each frame.

## Test

`RowIdentityIT.refusesABlockOfAnotherEpoch`
