# More splits than the sink could tell apart

**Found by** an independent model tester of the Kafka source. With 16 vnodes, increases from 8 to 24 and from 3 to 16 partitions left every moved key stale.

**Cause.** The limit was checked only for splits that the update itself added, and a worker had discovered them before. It was also too high: offsets repeat after the size of the smallest range.

**Fix.** `SplitCheck` computes the exact limit, and runs whenever an update lets the job read splits. A plug-in source that discovers splits without an update is still not limited.

**Cost.** Not measured.

**Test.** `JobUpdateParserTest.refusesMoreSplitsThanTheSmallestRangeCanRotate` and `countsTheSplitsThatAWorkerHasDiscovered`.
