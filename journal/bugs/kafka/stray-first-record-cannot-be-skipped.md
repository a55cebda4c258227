# A stray first record stopped every partition

**Found by** an independent model tester of the Kafka source. All 8 partitions stopped at valid records, and `job skip` had no effect.

**Cause.** Contradicting first proposals all failed, and were all repeated at once. Only a rejection against saved records looked at the skipped ones.

**Fix.** The proposals of a majority are made again at once, and only the others stop. In a tie, those that `job skip` has not named go first. A proposal that contradicts saved records is checked again, which can skip it. All still fail first, so the proof is unchanged.

**Rejected.** Skipping a named record before its proposal drops the valid records of a named range.

**Cost.** Not measured.

**Test.** `KeyPlacementTest.jobSkipDropsAFirstRecordThatAnotherPartitionerHasPlaced`.
