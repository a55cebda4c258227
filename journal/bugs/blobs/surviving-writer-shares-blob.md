# A surviving writer could fill the blob of another writer

**Found by** an independent model tester of the core, by reading. A unit test of the blob node confirmed the mechanism; it was not run on a cluster.

**Symptom.** After a restore of the whole cluster, a writer that kept running held standby blobs whose ids the log allocated again. A node that had its frames confirmed the new owner's append without storing it.

**Cause.** An append below the durable length counted as a repetition, whoever sent it.

**Fix.** Each append carries a hash of its writer's identity, and a replica accepts only that of its first append. A refused writer switches to another blob. The value needs no storage, because no replica accepts appends after a restart.

**Cost.** Nine bytes in each append. Two clients of 0.4.0 are not told apart, and a blob node of 0.4.0 ignores the value.

**Test.** `AppendTest.confirmsNoAppendToTheReplicaOfAnotherWriter`.
