# `log verify` reported moved replicas as missing

**Found by** an independent model tester of the storage.

**Symptom.** During a `node drain`, 5 of 18 verifications failed with "the node has no replica".

**Cause.** The list of replicas was read before the checks, and only reclaimed blobs were excused afterwards.

**Fix.** A node that could not show a replica is excused if the blob no longer names it, and the replica that took its place
is checked. Damage that was read stays in the result, even if it has been repaired since. `log rows` follows a move too.

**Cost.** One more listing after each round that has met a move.

**Test.** `MaintenanceIT`, which drains a stopped node in the middle of a verification.
