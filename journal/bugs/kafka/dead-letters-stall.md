# Dead letters stalled after a broker's crash, and under a quota

## A transaction without a marker

**Symptom.** After workers and the only broker were killed, a `read_committed` consumer counted 8,390 of 10,000 letters for 180 s. That run kept no logs, and four more were exact. A sixth had 16 jobs, 7 broker kills with outages of 5 to 20 s, and the broker and workers on two cores. It stayed at 40,382 of 52,800 letters, with all 475,200 rows and no warning.

**Cause.** One backup's transaction was open in the partition, although the coordinator had completed its abort. The transaction log had `PrepareAbort` just before the kill and `CompleteAbort` during the restart, and the partition had no marker. In Kafka 4.4.0, `KRaftMetadataCache.getPartitionLeaderEndpoint` answers for a partition without a leader as for a deleted one, which needs no marker (KAFKA-20734). After `kafka-transactions.sh abort`, the consumer saw each of the 52,800 letters once, with its content.

**Wrong guesses.** A monitor round that never returns, and a failed send that does not fail its commit.

**It can also double letters.** The producer's next marker ends the open transaction too. `OmittedMarkerTest` shows an aborted letter that the next commit makes visible. By the same mechanism an abort would remove committed letters, which was not run.

| Option | Verdict |
|---|---|
| Warn at a transaction that has been open for two minutes | Built. It needs only `Describe`, and costs one admin connection in each monitor round. All 16 jobs named the right offset. |
| Abort it from the worker | Needs a cluster permission, and removes letters if the omitted marker was a commit. |
| A stable transactional id for backups | Repairs the partition only at the next rejected record, and lets a stale reader fence its successor. |
| Publish nothing behind an open transaction | Should prevent doubling, but one open backup would then stop the rows of every job that shares the topic. |
| Compare the publisher's own open transaction with the group's offsets, and repeat its marker | Not tried. An abort can be repeated with a backup, but a commit needs a further letter, and the group's marker may be missing too. |
| Publish nothing while the publisher's own producer id has an open transaction | Built. `initTransactions` has ended the last transaction at its coordinator, so one that a partition still shows lacks its marker. The letters wait, with a warning, and none is doubled or aborted. Finding the owner needs `Read` on the topic; without it the publisher waits for all earlier transactions. That fallback has no test of its own. |

## A produce quota

**Symptom.** At 50 kB/s, letters stayed at 441 of 2,500 from 29 s until the run ended at 171 s, and the job reported an outage. The topic had received 7,904 records.

**Cause.** The publisher's limit of 5 s measured only the time to buffer up to 2 MiB. The end of the transaction then exceeded `timeout`, and the next round sent everything again.

**Fix.** Letters and backups are flushed every 128 KiB, so the limits measure real sending, and a transaction may take 60 s to end. The same run then wrote all 2,500 letters, in 5,000 records with the backups. The cost is one round trip for each 128 KiB, which was not timed. `QuotaTest` has the case.
