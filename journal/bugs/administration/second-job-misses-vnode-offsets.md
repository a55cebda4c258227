# A second job ignored the first one's vnode offsets

**Found by** an independent model tester of upgrades and commands. 268 of 20,000 keys were in two shards.

**Cause.** `SharingRules.findShardConflict` took equal counts of ranges, vnodes and shards for equal vnodes.

**Fix.** A job whose added splits rotate vnodes shares no sharded, keyed table. The claims check the other job. The commands check both, also when a table is split and when `job update` adds such a split.

**Cost.** Not measured.

**Test.** `ReplayGuardTest.refusesToShareShardsWithAJobWhoseAddedSplitsRotateVnodes`.
