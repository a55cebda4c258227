# An omitted marker stalled the dead letters

**Symptom.** A known issue of 0.4.0: after [an outage of the dead-letter partition](dead-letters-stall.md), letters waited until an operator aborted a transaction, which could remove committed ones.

**Cause.** The job could detect the missing marker, but not write it.

**Fix.** It writes the marker [as the sink does](sink-omitted-marker-stops.md). A transaction of letters has committed if and only if the consumer group has passed its first letter. The repair runs only while the transactional id has no new transaction, so a stale publisher cannot abort its successor's letters. A transaction of backups never commits, and is aborted when it would cause the warning.

**The last letters.** An independent model tester of that fix stopped a broker before the commit of a job's last letters. `job wait` succeeded while 10 of 310 were invisible, because only a further transaction checked the markers, and the readers forgot a letter once the group had passed it. Each group offset now has the previous one as its metadata, and a letter stays pending until that has passed it. So a second transaction follows each one with letters, after the check of its markers. The same tester hid all letters of a short job behind a transaction of backups. That check therefore also aborts the backups whose transaction has ended at its coordinator. It passes one that is still running, for at most a second.

**Cost.** One more producer and transaction for each batch of letters; not measured. Without the permissions, or if the group's own marker is missing too, the letters wait as before.

**Test.** `OmittedMarkerTest.writesEachLetterOnceAfterTransactionsEndWithoutALeader`, `DeadLetterTest.abortsAnOldTransactionOfItsBackups`
