# A Kafka sink doubled records after its progress topic had lost its end

**Found by** a model that read the check for lost target records. Cutting the progress topic's last transaction on a real broker confirmed it: the next claim returned sequence 2, while the target had 3 records. The log resends the third, at once if the commit was not yet reported, and otherwise after the `sink rewind` that the error advises.

**Cause.** The sink compared the target with the progress in one direction only. A lost claim record also left its connection unfenced.

**Fix.** Each commit stores the target's end offsets. If the progress topic's leader epoch has risen since a vnode's last commit, `LostCommitCheck` reads the target's batch headers from there, and stops at a committed batch of a connection of that vnode. The transactional id names the sink and the vnodes, because the claim record may be lost too. A connection checks its claim record before it commits in a new leader epoch. One that survives the loss writes its progress again.

| Not chosen | Reason |
|---|---|
| Producer states instead of a scan | They do not distinguish an aborted transaction from a committed one, and expire after a day. |
| A header on the target's records | Consumers would see it, and compaction can remove its record. |
| A second copy of the progress in a consumer group | It needs a permission that existing users lack. |

**Forgotten ids.** Kafka forgets a transactional id after 7 days, and the check then passed. It now also takes the producer id from the batch of the last surviving progress record.

**Limits.** If every record of a connection is lost and its id is forgotten, the target has committed batches of an unknown producer. A stop at a producer that neither Kafka nor the progress topic knows was built and run on a real broker. It found the loss. It also stopped, with the same error and offset, an intact sink whose topic another sink had written through its own progress topic. That would follow every long pause with a broker restart on a shared topic, and the way on repeats records, so it was dropped. The test keeps both cases. Expected failure: `stopsAtALossWhoseEvidenceHasExpired`. Connections of 0.4.0 are not recognized.

**Cost.** One more `ListOffsets` call and 12 bytes for each partition in each commit. After a change of leader, a claim reads what others have written since its last commit; an idle connection therefore commits again after 100,000 offsets. Not measured.

**Test.** `KafkaSinkFaultTest.stopsOnlyIfARestartHasLostCommittedRecords`, `stopsAtALossWhoseEvidenceHasExpired`
