# Removing an end added no order barrier

**Found by** an independent model tester of the Kafka source.

**Symptom.** On a live topic, `job update` removed `end: latest`, and 311 of 1,000 keys were stale.

**Cause.** The barrier was added only if two lists of offsets from separate requests were equal. An `end_offsets` within the history had a related fault: the job passed its barrier at that end, before the rest of the history.

**Fix.** A later end requests the barrier at the submission's high watermarks whenever the former end was not beyond them. With `partitions` set, the added records are planned in stages.

**Cost.** At most one barrier that was not needed.

**Test.** `KeyOrderTest.removingALatestEndAddsABarrierAlthoughTheTopicWasLive` and `laterEndPutsABarrierAfterAHistoryThatTheFormerEndDivided`.
