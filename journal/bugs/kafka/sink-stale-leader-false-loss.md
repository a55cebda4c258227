# A former Kafka leader made the sink report a false loss

**Symptom.** An independent model tester of [the check for lost records](sink-target-loses-records.md) cut one broker from Kafka's controller for 20 s. Half of twelve sinks stopped for good, although nothing was lost. No release had this bug.

**Cause.** The admin client still asked the former leader for the epoch, while the producer wrote to its successor. The sink stored an offset of the new epoch under the old one.

**Fix.** The leader that names the epoch must also have the acknowledged offset, or the transaction is repeated. The comparison of epochs no longer accepts the metadata of an older leader either, which could have hidden a real loss.

**Cost.** One more `ListOffsets` call after a change of leader.

**Test.** `KafkaSinkFaultTest.takesNoEpochFromALeaderThatLacksTheAcknowledgedRecords`. The older metadata has no test.
