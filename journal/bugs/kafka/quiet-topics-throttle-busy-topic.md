# Idle topics throttled a busy one

**Found by** an independent model tester of the Kafka source. With 50 topics, one partition was read at 600 records a second.

**Cause.** Each topic has a small part of `buffer_size`, and a poll that emptied it counted as drained, as [in a backlog](partition-stays-behind-after-freeze.md).

**Fix.** The same. The buffer is still divided equally, but is now emptied whenever it has records.

**Cost.** Not measured.

**Test.** `KafkaSourceTest.hasBlockedInputWhileABacklogExceedsItsBuffer`.
