# The new command line left a 0.3.0 cluster without a check

**Found by** an independent model tester of upgrades and commands. `job update` of partitions and `job submit` left hundreds of 2,000 keys stale.

**Cause.** The commands relied on a check in the sink that those workers do not have.

**Fix.** The limit of [the held rows](held-rows-hide-moved-keys.md) applies to `job submit` and `sink add` too. The command line of 0.3.0 still makes these changes, with its own checks.

**Cost.** Not measured.

**Test.** `JobUpdateParserTest.refusesSplitsThatNoSinkChecksBelowItsFeatureLevel`.
