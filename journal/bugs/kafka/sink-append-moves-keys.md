# A Kafka sink in mode append moved keys at a reconnection

**Symptom.** An independent model tester of the guards raised the target from 2 to 4 partitions, and later restarted the worker. 507 of 1,000 keys were then in two partitions.

**Cause.** Only `upsert` recorded the first partition count.

**Fix.** Both modes record it. A replacement with another `progress_topic` uses the new partitions, at a time that the operator chooses.

**Cost.** Added partitions stay empty until that replacement.

**Test.** `KafkaSinkTest.keepsEachKeyInItsPartitionAfterAnIncrease`
