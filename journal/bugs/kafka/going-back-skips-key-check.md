# Going back to 0.3.0 delivered unchecked rows

**Found by** an independent model tester of upgrades and commands. A producer changed its partitioner before the finalization. After going back, 502 of 2,000 keys ended stale.

**Cause.** Release 0.3.0 checks in the source, and later ones in the sink, which is held below level 0.4. So neither checked the rows saved in between.

**Fix.** Below that level, the source goes on enforcing a partitioner that 0.3.0 has found, and does so in a partition without saved records. The finalization ends such a stop.

If 0.3.0 has found no known partitioner, it checks no later record by itself either. A job can stop until the finalization although no key has moved: if its record keys do not follow from the schema's key, or a custom partitioner first writes a partition.

**Rejected.** Enforcing it for every job would stop all custom partitioners, and their other sinks, for the whole upgrade.

**Cost.** Not measured.

**Test.** `KeyPlacementTest.keepsCheckingAKnownPartitionerUntilTheUpgradeIsFinalized`.
