# After an accepted loss, replicas that had moved were never read

**Found by** an independent model tester of the operator's tools.

**Symptom.** All three blob nodes were replaced after the backup. The sink stayed at "cannot read blob 1", although three running nodes had it.

**Cause.** A repair needed a recorded node that was up, and any other replica counted as surplus.

**Fix.** A blob without a readable replica adopts a complete surplus one, and ordinary repair continues from it. Readers and copies verify its checksums as usual.

**Cost.** None.

**Test.** `MetadataLossTest.adoptsAReplicaThatLostCommandsHaveMoved`.
