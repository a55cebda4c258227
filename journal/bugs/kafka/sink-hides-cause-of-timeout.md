# A Kafka sink's status named no cause of a timeout

**Symptom.** An independent model tester of reported situations ran a broker that could not create its transaction log, and later killed it. Both showed only "the sink has not answered a claim".

**Cause.** The worker's timeout expired before the Kafka client's, so the client's error never reached the status.

**Fix.** The error names the claim's last step and the brokers. The step that initializes the transactional id names the broker setting that it needs.

**Cost.** None.

**Test.** `SinkFailureTest.namesTheStepAtWhichAClaimHangs`, `KafkaSinkFaultTest.reportsTheStepsOfAClaimAndOfNoCommit`
