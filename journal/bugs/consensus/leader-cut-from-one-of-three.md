# A leader that was cut from one of three blob nodes never handed over

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** That node got no deletions and filled up, and the job saved no row until the link was repaired.

**Cause.** `LeadershipPolicy.compareReach` ignored a difference of one node, although every blob needs all of three.

**Fix.** One blob node counts if the leader reaches fewer than three. A single worker still does not, because the others take its work; the manual now says so.

**Cost.** With three blob nodes, a fault of one link costs a handover.

**Test.** `LeadershipPolicyTest.movesForOneBlobNodeOnlyIfEveryBlobNeedsIt`.
