# A partition increase before the finalization hid moved keys

**Found by** an independent model tester of upgrades and commands. At feature level 0.3, a doubling of partitions left 1,009 of 2,000 keys stale.

**Cause.** The update relied on the sink's check, but vnode offsets begin only at level 0.4.

**Fix.** Below that level `SplitCheck` takes the sink to tell no splits apart. Files are scanned, and a Kafka job is told to finalize first.

**Cost.** Not measured.

**Test.** `JobUpdateParserTest.refusesSplitsThatNoSinkChecksBelowItsFeatureLevel`.
