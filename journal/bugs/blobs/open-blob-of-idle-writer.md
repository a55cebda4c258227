# A corrupt open blob of an idle writer was not repaired until it expired

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** At the backlog cap, saved rows had one intact replica for 26.8 s.

**Cause.** Only closed blobs are repaired. The leader issued early barriers, but a writer ended a blob only at a failed append or an unusable node.

**Fix.** The response to a writer's poll names the open blobs that lack a replica, and the writer ends its own.

**Rejected.** Closing the blob at the leader would refuse a segment that the writer has appended to it meanwhile.

**Cost.** One optional field.

**Test.** `BlobSwitchTest.endsIdleBlobThatLacksAReplica`, `BlobMaintenanceTest.tellsTheWriterOfAnOpenBlobThatLacksAReplica`.
