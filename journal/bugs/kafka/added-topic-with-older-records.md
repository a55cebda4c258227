# An added topic had older records of saved keys

**Cause.** A second topic moves the check of key order from the source to the sinks. A sink has no position for a key that was deleted earlier, or for a row in a table without `_vnode`, so an older record in the added topic won.

**Fix.** The update that ends the source's check stores the saved offsets as `uncompared_end_offsets`. Each update that adds a topic compares its existing keys with those below these offsets, and refuses a shared key. Storing the offsets also covers a topic that a later update adds.

**Rejected by reasoning, not built.** Refusing every topic with records refuses disjoint keys too. Positions for all rows would remove the gain of the source's check.

**Why the refusal stays.** A job has saved and deleted one key, Kafka has removed both records, and the added topic has an older record of key 2. If the deleted key was 2, the topic must be refused, and otherwise accepted. Kafka, the log and the table are equal in both cases. A barrier for one topic's splits would not change that.

**Cost.** The command reads the saved range again, and may pause the job. If Kafka may have removed part of that range, the operator must confirm the topic even if the keys are disjoint.

**Test.** `OrderBarrierTest.addsATopicOnlyIfItHasNoKeyFromTheSourceCheck`.

**Order barriers.** The first fix assumed that the sink's check covers every row from its start. But a key may move across a barrier, and a job under that check gets one after its history and at each partition increase. On a real cluster, all 50 keys with an older record in the added topic ended stale in both cases, without a stop. The comparison now also covers the history, and an update with a barrier stores the offsets of every topic. `OrderBarrierTest.addsATopicOnlyIfItHasNoKeyFromBeforeABarrier` fails without that.

**A failed attempt.** The comparison used only the saved records that Kafka still has. Against a broker, that accepted the topic with other keys, and equally one with an older record of a saved key, so it was discarded.
