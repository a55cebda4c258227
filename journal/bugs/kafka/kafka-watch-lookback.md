# The watch after a partitioner mismatch missed keys that were written early

**Found by** an independent model tester of the fix for that watch's false stops, which caused it.

**Symptom.** A key was written before another partition's first record, and then moved there. The job did not stop: a sharded sink had the key in two shards, and 26 to 36 of 50 keys ended stale.

**Cause.** Keys may have moved before any sink needed key order, so the watch began no earlier than the timestamp from which the partition had matched. It did so also in a job that had always needed key order.

**Fix.** A reader that starts at the first offset that the job must keep in order sets no such bound.

**Gaps of this fix.** A reader that learned its partition later, as after a restart within its first keys, kept the bound: a second tester got 2,042 rows for 2,000 keys. That tester also saw, in one of three runs, a false stop after `sink add --from latest` while a partition was empty. `kafka-watch-start-by-timestamp.md` replaces the bound.

**Cost.** None.

**Test.** `PartitionerChangeTest.watchCoversAKeyThatIsOlderThanTheFirstRecordOfTheMismatchingPartition`, which failed before the fix.
