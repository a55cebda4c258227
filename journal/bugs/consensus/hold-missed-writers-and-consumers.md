# A leader with lost checkpoints confirmed commits and fed consumers

**Found by** independent model testers of the operator's tools and of the consumers.

**Symptom.** An embedded writer's commit of 1,000 rows returned, and the documented restore then lost them. `consume` printed 4,359 rows that it had already committed.

**Cause.** Only placement, deletion and the assignments of sink tasks checked for a loss, so every other request was served by default.

**Fix.** `MetadataLossGate` serves a list of requests during a loss, and refuses all others. Writers of sources are stopped. External commits and consumers also wait for a term's first blob node.

**Rejected.** `UNAVAILABLE` makes a client search for another leader, and hides the reason at its timeout.

**Cost.** After a change of leader, those requests wait for one heartbeat. `job drop` and similar commands fail until the loss is resolved.

**Test.** `MetadataLossTest.confirmsAndDeliversNothingDuringALoss`.
