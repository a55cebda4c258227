# An omitted marker saved aborted records, or skipped committed ones

**Found by** an independent model tester of the guards. After one broker kill, Kafka 4.4.0 wrote no marker for a transaction (KAFKA-20734), and the producer's next marker ended both. The source saved 100 aborted records, or skipped 100 committed ones.

**Cause.** The source took the broker's list of aborted transactions, as Kafka's consumer does, and ignored the producer epochs.

**Fix.** `MarkerCheck` scans the batch headers of each response. Records of two epochs of one producer without a marker between them stop the partition before the first. `committed_transactions` and `aborted_transactions` state the outcome, which only the producer knows.

The evidence can lie in a later response. An omission needs a time without a leader, so the records of an ended leader epoch wait while the fetches run ahead to their marker. Others are passed at once, and their open transactions are saved in the offset, so that an omission of another cause still stops, late.

**An empty successor.** An independent model tester of that fix let the broker refuse the next transaction's record, so only its abort marker followed, and 100 committed records were skipped. A marker now also shows an omission if its producer epoch exceeds the records' by two or more, and a later leader has written it. Kafka 4.0.0 gives a fenced transaction's own marker that epoch (KAFKA-19367), so there a fencing together with a change of leader is a false stop, which `aborted_transactions` ends.

**Compacted topics.** The same tester let the cleaner remove another producer's record between the two transactions, and 100 aborted records were saved, because any gap counted as a removed marker. The cleaner removes a marker only after its records, so a gap now counts only for a transaction whose records were read before. A search for a marker that reaches the partition's end fetches the records again.

That caused a false stop, which another independent model tester showed. A search had passed a second transaction, the job waited at its cap, and the cleaner removed that transaction with its marker. Before its records are decoded, a transaction from an earlier response must now still have its first batch; otherwise the scan starts again.

**What remains.** A producer of the older protocol keeps its epoch and continues its sequence numbers across transactions. So these two histories leave the same batches, and need different results:

| History | Right result |
|---|---|
| It writes A and aborts while the partition has no leader. It then writes B and commits. | B |
| It writes A, waits for the new leader, writes B and commits. | A and B |

The transaction coordinator describes only a producer's last transaction, so a job with a backlog cannot ask it. A stop at every transaction that spans a change of leader would stop such jobs at each rolling restart of Kafka, with a question that the producer's owner can rarely answer. Expected failure: `BatchDecoderTest.expectedFailureBrokerHasLostAnAbortMarker`.

**Rejected.** Looking ahead for every transaction would double the traffic of a job at full speed.

**Cost.** One more pass over the batch headers. A transaction of an ended leader epoch that spans responses is fetched twice. That is not measured.

**Test.** `MarkerCheckTest`, `SavedOffsetsTest.savesATransactionWhoseMarkerIsNotFetchedWithTheOffset`.

**One marker at a time.** An independent model tester needed over 25 updates after a few outages of 8 producers, because the status has one error, and that named one transaction. The error now names all that its partition knows, and a worker logs each split that stops at its input. Test: `MarkerCheckTest.namesEveryKnownTransactionWithoutAMarker`; the log line has none.

**A failed attempt for the older protocol.** `MarkerCheck` took a producer's batch under a later leader epoch as the start of another transaction. On constructed batches, it stopped the second history above, a valid transaction that spans a change of leader, with the question about its outcome. The first history has the same batches, so it was discarded.

**The older protocol, in 0.6.0.** The two histories stay equal, but the failed attempt asked far more often than an omission is possible. Three facts narrow it:

| Fact | Source | Effect |
|---|---|---|
| A time without a leader has a leader epoch of its own, which no batch carries. | The real broker of `OmittedMarkerTest` | A handover between replicas, as in a rolling restart, skips no epoch and passes. |
| The fault came with Kafka 4.3.0. For a partition without a leader, `getPartitionLeaderEndpoint` returns `noNode` in 4.2.0, which the coordinator retries, and nothing in 4.3.0, which it takes for a deleted topic. | The bytecode of both releases | Brokers whose highest `metadata.version` is below that of 4.3 pass. |
| A marker with its records' producer epoch, or a first batch with a sequence above 0, shows the older protocol. | KIP-890 | Producers of Kafka 4 pass. |

`LeaderlessTransactions` stops before the remaining transactions. A commit marker without records after the outage passes, because a later transaction that commits would have some. The verdict is not saved in the offset, so the format is unchanged and `trust_transaction_markers` takes effect at once. On a real broker with `transaction.version` 1, Kafka's consumer returned the aborted record, and the source stopped before it: `OmittedMarkerTest.stopsBeforeTheAbortedRecordOfAnOlderProducer`.

A false stop needs an affected broker, and an outage of the whole partition or two handovers within one transaction. One case remains: the omitted transaction is the producer's first in that partition, and a restart or a timeout aborts its successor. Its batches equal those of one aborted transaction of Kafka 4.
