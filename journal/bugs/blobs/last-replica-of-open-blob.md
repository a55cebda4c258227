# With fewer than three usable blob nodes, an open blob stayed at one replica

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** With two of four nodes down, 6,576 saved rows were still on one node after 90 s, beside an empty one.

**Cause.** Only a cut or a new generation closes a blob, and only closed blobs are copied. The cut waited for a blob that could not be placed, and no deadline runs meanwhile.

**Fix.** The leader then ends the generation, or closes the attempt of an outside writer whose uploads wait, if a second node can take a copy.

**Cost.** One rollback, or a restart of the outside writer, while it could save nothing anyway.

**Test.** `BlobMaintenanceTest.copiesTheLastReplicaOfAnOpenBlobWhileNoBlobCanBePlaced`. The case of an outside writer has no test.
