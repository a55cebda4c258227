# One blob took half of a node

**Found by** the simulator, seed 1081002419 at `cdfd7a25` (`AnAddedNodeAddsSpace`).

**Symptom.** After a node was added, it stayed 45% full and another 83%, so the fuller one was repeatedly unusable. No row was wrong.

**Cause.** A blob that was due for rotation stayed open while its writer had no standby and appends in flight. A new writer sent 78 KB within 10 ms, before its first standby had arrived, into a blob with a limit of 4.8 KB. That was 51% of a node, and no move of it made the disks more even.

**Fix.** Without a standby, a blob ends at four times its limit, and the next append waits for an allocation. An idle writer already did so at the limit itself.

**Cost.** At most one wait for an allocation for each eighth of a node, or each half of a writer's part of the job's limit. Not measured.

**Test.** `BlobRotationTest.boundsTheSizeOfABlobWhileAllocationsAreSlow` fails without the fix.
