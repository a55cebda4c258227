# One commit of many cuts stalled every coordinator

## Found

An independent model tester of the core. A commit of 1,000 cuts over 32,768 vnodes took 3.7 s, delayed another job's checkpoint as long, and cost the leadership.

## Cause

`StagedCuts.takeSegments` decompressed every cut, and built a new protobuf sum for each. A discard did the same.

## Fix

An attempt with more than 16 cuts keeps running totals. A commit decompresses the committed cuts or the remaining ones, whichever are fewer, and adds them in arrays. A discard reads only the extents. The stored format and the results are unchanged.

## Cost

16 bytes for each vnode of such an attempt. A commit from the middle of the cuts still decompresses half of them; that was not measured.

## Test

`StagedCutsTest.commitOfTheLastCutAndADiscardDecompressNoCut`, `sumsEachPrefixWhicheverSideItDecompresses`
