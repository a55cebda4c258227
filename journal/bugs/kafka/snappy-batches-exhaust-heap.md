# Snappy batches of librdkafka exhausted the heap

**Found by** an independent model tester of the Kafka source. 40 jobs on batches of 16 MB ended their worker.

**Cause.** librdkafka compresses a batch as one block, which the decompressor holds as a whole, outside the reservation.

**Fix.** `RecordStream.computeBlockBytes` reads the declared size first. The decoder ends before a block that its reservation lacks, and the next fetch reserves it, as for a large record. A block above 66 MiB gets only the largest reservation.

**Cost.** The first large batch of a partition is fetched twice.

**Test.** `BatchDecoderTest.opensASnappyBlockOnlyWithinItsLimit`.
