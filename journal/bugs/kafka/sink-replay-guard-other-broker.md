# The replay guard missed an ended Kafka sink behind another broker

**Symptom.** An independent model tester of the Kafka sink submitted a dropped job again with another broker of the same cluster in `bootstrap_servers`. All 1,000 records doubled.

**Cause.** The guard compares addresses, and asks the target only through `inspectTarget`, which the Kafka sink lacked.

**Fix.** If another known sink has the same topic name, the sink reads its own progress topic and that sink's, and returns the sinks that have committed under the target's topic id.

**Cost.** Such a command reads the progress topic, and needs `--allow-replay` if it cannot. Not measured.

**Test.** `KafkaSinkTest.findsTheSinksThatHaveCommittedThroughAnotherAddressOrProgressTopic`
