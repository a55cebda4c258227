# A job stayed throttled behind one full blob node

**Finder:** the simulator, seeds 1000610123 and 1073100370 at `f5ba216e`.

**Symptom.** After a blob node's loss, a job with a healthy sink and no stored rows got no credit.

**Cause.** Credit keeps all nodes out of their reserves, but the space for the minimum limits is protected only in sum. Another job's backlog had filled one node to its reserve. With three nodes left, every blob needed that node, and no replica could move.

**Fix.** While nothing fits above the reserves, jobs below their minimum limit may use the upper half of the reserves. With that change alone both seeds pass on `f5ba216e`.

**Cost.** In that state, half of the reserve is left for writes that exceed their credit.

**Test.** `DiskBudgetTest.grantsTheMinimumLimitWhileEveryBlobNeedsANodeThatIsFullUpToItsReserve`.
