# An update without `partitions` cancelled the staged release

**Found by** an independent model tester of the Kafka source.

**Symptom.** `job update` accepted the file that `job submit` had refused, and 284 of 1,000 keys were stale.

**Cause.** The submission skips the history check if `partitions` is set, and removing that option ran no check.

**Fix.** An update that ends an open stage this way runs the history check, and requests the barrier after the history.

**Cost.** One scan in that case.

**Test.** `KeyOrderTest.removingPartitionsDuringTheStagesChecksTheHistory`.
