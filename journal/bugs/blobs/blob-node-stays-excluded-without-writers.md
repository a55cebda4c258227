# A blob node stayed excluded once the input had ended

**Found by** the simulator, seeds 311879 and 323304 at `e18c759f` (`BlobsSpanThreeDomains`).

**Symptom.** A backlog stayed in two failure domains for ever, although the third domain's only node had recovered.

**Cause.** Only processes with writers probe blob nodes, and an excluded node gets no copies.

**Fix.** Once no such process has reported for 25 s, each heartbeat of a node counts as a passed probe. Its probation keeps its length, and an outage starts it again.

**Cost.** A node that is still slow returns in an idle cluster, and the next job's writers must find it again.

**Test.** `ExcludedNodeTest.readmitsABlobNodeByItsHeartbeatsOnlyWithoutWriters` fails without the fix.
