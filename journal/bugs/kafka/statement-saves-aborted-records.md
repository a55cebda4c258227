# A stated outcome applied to other transactions

**Found by** an independent model tester of the fix. A true entry of `committed_transactions` saved 100 aborted records of another partition.

**Cause.** It named a producer epoch, which a producer of the older protocol keeps for many transactions.

**Fix.** It names the topic, the partition, the offsets without a marker, and the producer.

**Cost.** Not measured.

**Test.** `MarkerCheckTest.appliesAStatementToNoOtherTransactionOfTheEpoch`.
