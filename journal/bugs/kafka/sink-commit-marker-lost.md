# A lost commit marker let the next abort discard committed records

**Found by** a model that read the check for lost target records. Cutting a partition just before a commit marker, while the next transaction was open, confirmed it: the progress had 2 rows, consumers got 1, and the claim succeeded.

**Cause.** The stored position is that of the last record, and not of its marker. The abort marker of the next transaction ended both, so no transaction was open either.

**Fix.** For each position of an earlier leader epoch, a claim reads the producer's next marker, and stops if it is an abort. The sink cannot prevent that abort, which Kafka also writes at the transaction's timeout.

**Limits.** A compacted topic's cleaner can remove the aborted batch before the claim, which then finds no producer. The partition then has a gap and a later abort marker. So has one in which a newer record has replaced the committed one, the cleaner has removed its commit marker, and the producer's next transaction was aborted. The first needs a stop, and the second is ordinary. Expected failure: `KafkaSinkFaultTest.stopsAtALossWhoseEvidenceHasExpired`.

**Cost.** Two fetches in a claim for each partition that the sink has not written since its leader changed. Not measured.

**Test.** `KafkaSinkFaultTest.stopsOnlyIfARestartHasLostCommittedRecords`
