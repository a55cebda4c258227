# A refused Flink job commits its savepoint first

Found by an independent model tester of the Flink sink and the embedded writer. A second job from the savepoint of a running one was refused, but had moved the log from epoch 2 to 3, and the first job failed for good at its next restart.

**Cause.** Flink commits restored committables before any writer opens, and only the opening checked the owner.

**Fix.** A commit names its sender. The leader refuses the uncommitted checkpoint of another run while a writer of another owner is polling.

**Cost.** A restore right after a cancellation may wait up to 1.2 s for the old leases, as its writers already did.

**Test.** `CheckpointOwnershipTest.secondRunCannotCommitTheSavepointOfARunningOne`.
