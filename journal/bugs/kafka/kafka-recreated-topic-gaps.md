# A recreated topic kept the old one's gap counts

**Found by** an independent model tester of the Kafka source.

**Symptom.** After `accept_loss` of a new topic, compaction removed 500 of 1,000 unread records, with no error.

**Cause.** The acceptance kept the submission's counts.

**Fix.** Every acceptance discards the counts and ranges. Offsets below the accepted ends need none, and those above may be reused.

**Cost.** None.

**Test.** `MissingRecordsTest.recreatedTopicKeepsNoGapOfTheOldOne`.
