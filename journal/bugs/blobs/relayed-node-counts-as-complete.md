# A blob node that only writers reached counted as complete after a rollback of its disk

**Found by** a model's review of the code.

**Symptom.** By reading, a new leader reported no missing replica for a node that had lost its blobs and whose status writers relayed.

**Cause.** A relayed status has no inventory, and all replicas of such a node were presumed complete. A rollback keeps the disk id.

**Fix.** Such a node counts only for the replicas that it has reported to this leader, or that the same process has acknowledged in this term. The others are copied after the repair delay.

**Cost.** A node that a new leader cannot hear has its older replicas copied, like one that is down.

**Test.** `MetadataLossTest.repairsTheReplicaOfARelayedNodeThatHasShownNoInventory`.
