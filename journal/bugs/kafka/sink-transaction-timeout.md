# A Kafka sink repeated one slow transaction forever

**Symptom.** An independent model tester of the Kafka sink limited a sink to 2,000 rows a second, with 189,000 rows of one key in one epoch. Every attempt expired after 60 s.

**Cause.** One vnode's epoch cannot be divided, and `transaction.timeout.ms` stayed fixed.

**Fix.** After an expiry the next connection asks for twice the timeout. If the brokers refuse that, it halves the increase until they accept. The error names the timeout, and the settings to raise beyond the brokers' limit.

**Failed attempt.** With the doubling alone, the tester's case was still in its second attempt after 170 s. The first even ran to its end, because `send` reports an expired transaction only to the callback. Now a failed send ends the transaction at once, and a sink with `rows_per_second` starts with 15 minutes.

**Not chosen.** Always asking for 15 minutes would lengthen the consumers' wait for every crashed worker without a successor.

**Cost.** The expired attempts leave aborted records. After a crash within a long transaction, consumers wait for the successor or the longer timeout.

**Test.** `KafkaSinkFaultTest.repeatsAnExpiredTransactionWithALongerTimeout`, `raisesTheTransactionTimeoutOnlyToTheLimitOfTheBrokers`
