# Repair chose the same failing target for ever

**Found by** independent model testers of the core and of the storage layer.

**Symptom.** With the emptiest node cut from the other blob nodes, a replica was still missing after 204 s. A node whose file system failed with `EIO` was chosen for its own replicas for 150 s. Both stayed `healthy`, and `repair_error` was empty.

**Cause.** An abandoned copy recorded only its blob, and the choice of a target is deterministic. Only a failed append set a node's disk error.

**Fix.** A target whose copy fails is the last choice for 10 minutes, or until a copy succeeds there, and the copy moves at once if another node can take it. `repair_error` names such nodes. An I/O error of a copy is a disk error.

**Cost.** A copy that fails because of its sources is tried on each node in turn.

**Test.** `BlobMaintenanceTest.movesARepairToAnotherNodeOnceItsTargetHasFailed` and `MaintenanceTest.reportsADiskErrorAfterARepairCannotWrite`.
