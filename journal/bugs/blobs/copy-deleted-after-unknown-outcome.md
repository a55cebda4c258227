# A node deleted a replica that the metadata listed

**Found by** the simulator, seed 1093000985 at `22fe4628` (`DeletionsLeaveThreeReplicas`).

**Symptom.** The target of a move deleted its copy just after the metadata had recorded it. The three former replicas were still on their disks, so no row was lost.

**Cause.** The append of `ReplaceReplica` failed with an unknown outcome while the leader stayed. The leader took the move as ended, found the copy surplus, and scheduled its deletion. The entry committed nevertheless.

**Fix.** The command is repeated until it is applied or refused, and the blob counts as being copied until then. A repetition follows the earlier entry in the log, and is refused if that has committed.

**Cost.** None without failed appends. The state transition is unchanged.

**Test.** `BlobMaintenanceTest.keepsACopyWhileTheOutcomeOfItsReplacementIsUnknown` fails without the fix.
