# The lag measurement exhausted the heap

**Found by** an independent model tester of the Kafka source. 30 paused jobs whose next records had 30 MB ended their worker.

**Cause.** Each scan decompressed and copied a whole record for its timestamp, with no memory account.

**Fix.** The lag meter's decoder omits the contents. All scans of a process but a submission's check of the history share one pool of a sixteenth of the heap, which also covers uncompressed batches and dead letters. One request above that is granted at a time.

**Cost.** Not measured.

**Test.** `BatchDecoderTest.copiesNoRecordForItsTimestamp`, `KafkaSourceTest.scanReservesTheMemoryOfItsRecords`.
