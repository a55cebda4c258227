# `IcebergIT` froze a worker that no longer was the committer

**Symptom.** A model that ran it at a load average above 300 saw it wait two minutes for a second blocked commit.

**Cause.** The test took the committer from the status, and only then blocked a commit. The nodes' logs show that an excluded worker returned just before, the sink tasks moved, and the blocked commit came from that worker and not from the frozen one.

**Fix.** The test freezes the process that has the socket of the blocked statement.

**Test.** `IcebergIT.commitsEachRowOnceThroughFaults`
