# A Kafka reader goes on while another worker has the reason to stop

**Found by** independent model testers of the Kafka source.

**Cause.** A reader gets only its own splits' offsets, and readers exchange nothing.

## A key moves into a partition whose records all match

**Symptom.** A key's first record mismatches the partitioner, and its second lies where the hash puts it, on another worker. That worker has no watch and saves it. The first worker stops afterwards, and `job update` asks for a reload of the moved keys.

**Failed attempt.** Holding the mismatching partition until its watch ends keeps the first record unsaved. It also holds a second producer's unrelated keys for 11 minutes, so `PartitionerChangeTest.passesTheOtherKeysOfAProducerWithAnotherPartitioner` timed out. `kafka-partitioner-change.md` has the failed permanent watch.

**Not attempted.** Restarting all writers when a trigger is saved, with that trigger in every assignment, and holding the record until then.

**Test.** The expected failure `PartitionerChangeTest.workerWithoutAMismatchHoldsAKeyThatMovesIntoItsPartition`.

## Only another worker sees a coarse record key

**Symptom.** `upsert` passed a compacted gap with no message, although another partition's offset recorded that a record key has several schema keys.

**Attempt.** The source's monitor gets all checkpointed offsets, so it now compares them, and the status has a warning with the gap and the way on. That is no fix: the monitor runs on one worker and can only warn, so the partition does not stop, and a job with an end still finishes. The records are gone either way.

**Not attempted.** Sending every worker the other splits' offsets.

**Cost.** The monitor decodes each offset once or twice more in each round.

**Test.** `CoarseRecordKeyTest.gapStopsUpsertIfOnlyAnotherWorkerHasSeenACoarseRecordKey` requires the warning, and has the stop as its expected failure.
