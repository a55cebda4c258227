# A checkpoint saved rows whose replicas had been replaced

**Found by** an independent model tester of the storage layer.

**Symptom.** With a checkpoint interval of 60 s, three disks were replaced one at a time, each time at `healthy`. The next checkpoint saved 286,494 rows whose first blob existed on no node.

**Cause.** Nothing watched a frame between its acknowledgement and its checkpoint. Repair and status cover only committed bytes, and the commit took acknowledgements of any age as current.

**Fix.** `ExtentVerifier` checks each extent before a checkpoint or a staged cut. A process extends only replicas that it has created and not found damaged, so a replica is in doubt only if its blob is older than the leader's session with that process, or if its length has fallen. The leader then waits for a heartbeat that was read after the report. A short replica, or two that cannot be confirmed, roll the job back or fence the outside writer.

**Rejected.** Waiting for heartbeats at every checkpoint would add 250 ms or more to each. Refusing a single unreachable replica would restart a Flink job whenever a blob node dies between two cuts.

**Cost.** A cut waits for up to two heartbeats after the restart of one of its nodes. An outside writer's first cut under a new leader may wait for one. A disk that is replaced within a checkpoint interval can cost a rollback.

**Test.** `LostReplicaTest`.
