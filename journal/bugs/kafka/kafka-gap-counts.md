# Old gaps of a topic excused new ones

**Found by** an independent model tester of the Kafka source.

**Symptom.** An `append` job with `end_offsets` finished with 500 of 1,000 rows: compaction removed them after the submission, when other offsets were already missing.

**Cause.** `GapPolicy` compared a running count of missing offsets with the partition's total at the submission.

**Fix.** The submission stores the ranges that lack records (`InitialGaps`), and a gap must lie within one. Job options must stay small, so above 2,048 ranges for a topic the nearest are merged, never across the job's end. A merged range keeps a count. A new gap in it is detected by the end of that range, and so before the job can finish, but not always at its own offset. No bounded record can be exact: n offsets have 2^n sets of gaps, so some two share their record, and a reader must pass a gap under one that is new under the other. Counting the range again before reading it would not be exact either, because the cleaner may run between the two reads. The check of a late sink likewise counts only the ranges below the job's offset.

**Cost.** A stored option, `baseline.gap_ranges`. A job of format version 2 has only the count, which acts as one merged range; if its end lies within that range, it stops at any gap.

**Test.** `MissingRecordsTest.initialGapsExcuseNoGapAtAnotherOffset`, `InitialGapsTest`. The late stop is an expected failure there.

**Regression.** An independent model tester showed that `job update` could move the end into a merged range, and the job then stopped at old gaps. `GapRangeSplitter` now reads that range again at an update, and splits it if its count is unchanged. A job of format version 2 that ends before its baseline needs one such update. Test: `updateSplitsAMergedRangeAtTheEndOnlyIfNoFurtherRecordIsMissing`. The split also dropped the ranges that the job had passed, so a late `append` sink was refused; test: `splitOfAMergedRangeKeepsTheGapsThatTheJobHasPassed`.
