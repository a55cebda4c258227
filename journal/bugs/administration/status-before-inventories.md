# A new leader's status showed unavailable blobs, or hid missing replicas

**Found by** an independent model tester of the operator's tools.

**Symptom.** In 2 of 12 restarts of the leader, one status had 5 to 110 unavailable blobs while all blob nodes were up. Before its first sweep a leader also reported none missing.

**Cause.** A node's first heartbeat to a new leader has no inventory. The sweep ran anyway, and the status waited for neither.

**Fix.** The first sweep follows the inventories and takes a step at each tick, and the status waits for its end, for at most 6 s.

**Cost.** A new leader's first status can take longer.

**Test.** `MetadataLossTest.firstStatusOfANewLeaderWaitsForTheInventories` and `MetadataLossTest.firstStatusOfANewLeaderShowsAMissingReplica`.
