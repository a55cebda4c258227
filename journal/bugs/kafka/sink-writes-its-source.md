# A Kafka sink into its job's source topic repeated each record forever

**Found by** an independent model tester of the connectors.

**Cause.** The commands compared a sink's target only with other sinks.

**Fix.** They refuse a sink whose target is an input without an end. A sink with a filter passes, because the filter may end the loop. The comparison uses the resolved addresses and connects to no broker, so it misses two lists of `bootstrap_servers` that have no common broker.

**Tests.** `JobFileParserTest.rejectsASinkThatWritesTheJobsUnboundedInput`, `SavedOffsetsTest.identifiesATopicWithoutAnEndAsAKafkaSinkDoes`.
