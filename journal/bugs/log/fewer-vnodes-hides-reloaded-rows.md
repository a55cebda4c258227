# After a TRUNCATE, a job with fewer vnodes than its predecessor dropped reloaded rows

**Found by** an independent model tester of the fixes for deleted keys, one of which caused it.

**Symptom.** A job with 16 vnodes kept the deletes of one with 4,096. After `sink remove`, `TRUNCATE` and `sink add`, 20 of 20 reloaded rows were missing, with no error.

**Cause.** An empty table keeps its deletes if its key table has no live key. To ignore other shards' keys, that search covered only the former sink's vnodes, and so missed the earlier job's live key.

**Fix.** The search is limited only if the former sink had several shards.

A sharded sink has [its own entry](../sql/emptied-shard-keeps-earlier-deletes.md).

**Cost.** None.

**Test.** `PostgresSuccessionContract.startsAnewInAnEmptiedTableThatHadAKeyBeyondTheVnodesOfItsOnlyShard`, which failed before the fix. `ignoresTheKeysOfOtherShardsInTheKeyTableOfAnEmptyTable` now gives its former sink the second shard that it describes.
