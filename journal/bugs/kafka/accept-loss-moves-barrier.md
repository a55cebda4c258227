# `accept_loss` moved a pending order barrier

**Found by** an independent model tester of the Kafka source.

**Symptom.** After the loss of one unrelated record was accepted, 489 of 3,000 keys were stale.

**Cause.** The barrier was replaced with the topic's present ends, in case the log had become shorter.

**Fix.** Each barrier offset becomes the lower of itself and the present high watermark.

**Cost.** None.

**Test.** `KeyOrderTest.acceptedLossKeepsThePendingBarrier`.
