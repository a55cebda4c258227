# An omitted marker saved aborted records, or skipped committed ones

**Found by** an independent model tester of the guards. After one broker kill, Kafka 4.4.0 wrote no marker for a transaction (KAFKA-20734), and the producer's next marker ended both. The source saved 100 aborted records, or skipped 100 committed ones.

**Cause.** The source took the broker's list of aborted transactions, as Kafka's consumer does, and ignored the producer epochs.

**Fix.** `MarkerCheck` scans the batch headers of each response. Records of two epochs of one producer without a marker or a gap between them stop the partition before the first. `committed_transactions` and `aborted_transactions` state the outcome, which only the producer knows.

The evidence can lie in a later response. An omission needs a time without a leader, so the records of an ended leader epoch wait while the fetches run ahead to their marker. Others are passed at once, and their open transactions are saved in the offset, so that an omission of another cause still stops, late.

**What remains.** Producers of the older protocol keep their epoch, and leave no evidence: `BatchDecoderTest.expectedFailureBrokerHasLostAnAbortMarker`.

**Rejected.** Looking ahead for every transaction would double the traffic of a job at full speed.

**Cost.** One more pass over the batch headers. A transaction of an ended leader epoch that spans responses is fetched twice. That is not measured.

**Test.** `MarkerCheckTest`, `SavedOffsetsTest.savesATransactionWhoseMarkerIsNotFetchedWithTheOffset`.
