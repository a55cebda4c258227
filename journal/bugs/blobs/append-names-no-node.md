# One blob node could acknowledge an append for another

**Found by** a model's review of the code.

**Symptom.** By reading, an append or a check of a replica was served by whichever node had the address, so one disk could count as two replicas.

**Cause.** The requests named only the blob.

**Fix.** Both name the node, and any other node refuses them.

**Cost.** One added field in each request. Writers of earlier releases leave it empty and are not checked.

**Test.** `AppendTest.refusesAppendForAnotherNodeAtTheSameAddress`.
