# A deposed leader logged that checkpoints were lost

**Found by** an independent model tester, in the log of a coordinator that was cut from its peers.

**Symptom.** The log said "the coordinators have lost checkpoints", and advised a restore or `force-join`. Nothing was lost, and status did not show it.

**Cause.** A blob node reported a checkpoint of the next leader to one that had not stepped down yet.

**Fix.** The event is logged once the loss is replicated, which a deposed leader cannot achieve. The leader still stops placing and deleting at once.

**Cost.** The line follows one commit later.

**Test.** `MetadataLossTest.logsALossUnlessTheLeaderIsDeposed` fails without the fix.
