# A rejected checkpoint blocked the commit of a stored one

**Found by** an independent model tester of the core, with overlapping instances. Release 0.4.0 has it too.

**Symptom.** An application had two stored, uncommitted checkpoints. Each restore verified the second, and the commit of the first failed with "later writers ... have created another checkpoint".

**Cause.** An overlapping instance had created another first checkpoint, which its store rejected. A verification reinstates only its own epoch, and the log has no digests of candidates by which it could reinstate their predecessors.

**Fix.** If a commit is fenced and the client has verified a later checkpoint, it verifies that one again and commits as stored. It then verifies once more, because the commit ends all candidates. The coordinator is unchanged.

**Cost.** Three more requests after such a refusal. Earlier clients need `restoreCheckpoint` for the first checkpoint.

**Test.** `OwnershipIT.restoreCommitsAStoredCheckpointThatAnOverlappingInstanceHasReplaced`, which failed before.
