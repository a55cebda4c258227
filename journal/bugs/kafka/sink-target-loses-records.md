# The Kafka sink did not notice lost records

**Symptom.** An independent model tester of the guards cut a segment's tail, and in another run elected a lagging replica. The topic kept 2,000 of 3,000 rows, while the sink ran and `sink wait` succeeded.

**Cause.** The sink discarded the acknowledged offsets, and checked only the progress topic.

**Fix.** Each commit stores the end offset and leader epoch of every written partition, under a new key that 0.4.0 ignores. A claim, a transaction's start and the periodic confirmation compare them with the leader's end of that epoch, which also works after other records have refilled the offsets. A loss stops the sink, so the log keeps its rows. An acknowledgement has no epoch, so a transaction during which a written partition's epoch changes is repeated.

**Not chosen.** Resending by itself would double the records that other partitions still have. Skipping those needs each vnode's sequence at the cut, and compaction removes that history. Comparing end offsets alone misses a refilled partition.

**Cost.** Two `ListOffsets` calls, five more metadata calls and one more record for each transaction, and a reconnection at a change of leader within one. Not measured.

**Test.** `KafkaSinkFaultTest.stopsOnlyIfARestartHasLostCommittedRecords`
