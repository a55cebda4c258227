# A clean restart beside a member with a hung disk stopped the cluster

**Found by** an independent model tester of the core.

**Symptom.** With one follower's fsync blocked, another member was restarted with SIGTERM and then waited for that follower for as long as the disk hung.

**Cause.** The final state goes to the first peer that answers `GET_TERM`. A hung member answers that on its loop, but can neither store nor return the state.

**Fix.** That request now waits behind the peer's writes, so only a working peer answers.

**Cost.** One added field.

**Test.** `CleanRestartTest.leavesFinalStateWithPeerWhoseDiskWorks`.
