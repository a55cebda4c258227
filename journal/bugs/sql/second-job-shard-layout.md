# Second jobs passed the layout check and stored keys in two shards

**Found by** an independent model tester of the earlier fixes, with 1,187 to 1,800 rows for 900 keys.

**Cause.** The check compared only counts and the stored list of topics. It missed a source of another type, shards in another order, and topics that `job update` had reordered while their splits kept their vnodes.

**Fix.** `ReplayGuard` refuses the first two, and `job update` keeps the order of the topics. Two file jobs have [their own entry](../kafka/key-in-two-shards.md).

**Cost.** Such a job needs `--allow-replay` if its keys do stay.

**Test.** `ReplayGuardTest`, `KeyOrderTest.findsATopicThatASecondJobListsAtAnotherIndex`.
