# A Kafka sink in mode append moved keys at a reconnection

**Symptom.** An independent model tester of the guards raised the target from 2 to 4 partitions, and later restarted the worker. 507 of 1,000 keys were then in two partitions.

**Cause.** Only `upsert` recorded the first partition count.

**Fix.** Both modes record it. A replacement with another `progress_topic` uses the new partitions, at a time that the operator chooses.

**At the upgrade.** An independent model tester read that the fix itself moves keys if an earlier `upsert` sink has left a smaller count in the progress topic, which an `append` sink of 0.4.0 ignored. A test confirmed it: 1 partition was used instead of 4. An `append` sink whose own or whose predecessor's progress only 0.4.0 has written now records the present count under a second key, which applies to that mode.

**Cost.** Added partitions stay empty until that replacement.

**Test.** `KafkaSinkTest.keepsEachKeyInItsPartitionAfterAnIncrease`, `KafkaSinkFaultTest.keepsThePartitionCountOfAnAppendSinkOfTheEarlierRelease`

**A second upgrade.** An independent model tester of upgrades went back to 0.4.0, raised the partition count and upgraded again. The sink returned to its recorded count, so 54 of 100 keys had their newest record in an old partition. A claim that fences an `append` connection of 0.4.0 now records the present count, unless a count follows that connection's claim record, and the highest such count applies. That costs one more transaction in such a claim. Test: `KafkaSinkFaultTest.keepsThePartitionCountOfAnAppendSinkOfTheEarlierRelease`.
