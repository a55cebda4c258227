# Saved rows stayed on one replica until the next checkpoint

**Found by** an independent model tester of the core.

**Symptom.** With an interval of 10 minutes, or without a worker, a blob still had one replica 125 s after two of its disks were replaced.

**Cause.** Only closed blobs are repaired, and only a cut or a new generation closes a blob.

**Fix.** While an open blob lacks a replica or has one on an unusable node, the leader issues a barrier every 2 s. Without a worker it replicates a generation that never runs, which closes the blobs by an existing command.

**Cost.** Extra checkpoints after a failure or during a drain, for jobs whose interval exceeds 2 s.

**Test.** `LostReplicaTest.issuesABarrierEarlyWhileAnOpenBlobHasAReplicaOnAFailedNode` and `LostReplicaTest.repairsAnOpenBlobWhileNoWorkerRuns`.
