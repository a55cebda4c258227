# A leader with a corrupt segment or a short snapshot kept a follower down

**Found by** an independent model tester of the storage layer.

**Symptom.** One changed bit in a segment that a follower lacked caused 53 elections and rollbacks in a minute. With half of the snapshot missing, the leader retried the installation without end. Both leaders showed as `up`.

**Cause.** Ratis reads both files outside our transport. It replaces an appender that fails on a segment, which we answered only with a step-down. It passes a failed read of a snapshot to `handleException`, which did nothing.

**Fix.** After a replaced appender the member reads its committed entries, and after such an exception it verifies its snapshot. It stops if either is damaged, and its next start sets the file aside.

**Cost.** The coordinator exits, as it already did for a snapshot with a wrong checksum.

**Test.** `DiskDamageTest.stopsLeaderThatCannotReadTheEntriesThatAFollowerLacks` and `DiskDamageTest.stopsLeaderInsteadOfSendingCorruptSnapshot`.
