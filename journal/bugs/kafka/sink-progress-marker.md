# An omitted marker in the progress topic made the Kafka sink retry forever

**Symptom.** An independent model tester of the Kafka sink killed the only broker of the progress topic. 100 s after its return the sink still reported an open transaction, and no remedy.

**Cause.** The check of markers covered only the target. The next abort of the same producer could also have aborted committed progress.

**Fix.** The check includes the progress topic, after each commit and at each claim. The claim [writes a missing marker](sink-omitted-marker-stops.md).

**Cost.** One more partition in an existing call. Not measured.

**Test.** `KafkaSinkFaultTest.writesAMissingMarkerWithTheResultOfTheOtherPartitions`
