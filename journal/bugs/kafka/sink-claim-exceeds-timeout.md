# A Kafka sink under a read quota did not resume

**Symptom.** An independent model tester of reported situations set a quota of 1 MiB/s, with 4 MB in the progress topic. After a worker's restart, no claim finished.

**Cause.** The worker aborted most claims after 3 s, even while they advanced, and each retry read the topic from its start.

**Fix.** A connection reports each step of its claim through `setClaimListener`, and the timeout measures the time since the last one. The read itself fails after `timeout` without an advance.

**Cost.** None for other sinks.

**Test.** `SinkFailureTest.letsAClaimFinishWhoseStepsAdvance`, `KafkaSinkFaultTest.reportsTheStepsOfAClaimAndOfNoCommit`
