# With fewer than three usable blob nodes, an open blob stayed at one replica

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** With two of four nodes down, 6,576 saved rows were still on one node after 90 s, beside an empty one.

**Cause.** Only a cut or a new generation closes a blob, and only closed blobs are copied. The cut waited for a blob that could not be placed, and no deadline runs meanwhile.

**Fix.** The leader then ends the generation, or closes the attempt of an outside writer whose uploads wait, if a second node can take a copy.

**A regression of that fix.** Another independent model tester of the core restarted a second of three blob nodes with its disk intact. The leader closed a waiting embedded writer at once, because it combined the present nodes with the classification of an earlier sweep. The blob is now classified at the decision, and only once every running holder has sent its inventory. The writer's error names this cause too.

**Cost.** One rollback, or a restart of the outside writer, while it could save nothing anyway.

**Test.** `BlobMaintenanceTest.copiesTheLastReplicaOfAnOpenBlobWhileNoBlobCanBePlaced`, `keepsAnOpenBlobWhoseSecondHolderHasReturned`. The case of an outside writer has no test.
