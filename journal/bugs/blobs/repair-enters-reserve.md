# A repair could write into a node's reserve

**Finder:** the simulator, seed 73109097 at `f5ba216e`.

**Cause.** A node that already holds a whole copy is a repair's target without any free space. If that copy then proved damaged, the node got the task to copy the blob.

**Wrong guess.** I first thought that the invariant was too strict, because the node's used bytes had not changed. But a repair builds a new file.

**Fix.** Such a repair never becomes a task. It ends when the copy is short, and the target is chosen again. With that change alone the seed passes on `f5ba216e`. It costs nothing.

**Test.** `BlobMaintenanceTest.copiesNothingIntoTheReserveOfANodeWhoseSurplusReplicaProvesDamaged`.
