# An update from another directory added unchecked files

**Found by** an independent model tester of the connectors. 100 keys were in two shards.

**Cause.** The scan listed `path` in the job's stored directory, and not the added splits.

**Fix.** It reads the job's splits, as for [deleted files](deleted-file-hides-moved-keys.md).

**Cost.** Not measured.

**Test.** `FileUpdateTest.comparesTheKeysOfSplitsThatThePathDoesNotMatch`.
