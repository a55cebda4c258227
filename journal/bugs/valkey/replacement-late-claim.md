# A Valkey replacement on a new server stopped if a sink task claimed late

**Symptom.** An independent model tester of [the fix for a hidden loss](replacement-hides-loss.md) froze a worker while a replacement connected to a new server. Half of the vnodes stopped with a false loss. No release had this bug.

**Cause.** The check took a recorded store without a vnode's progress for a lost first claim. But the log records the store at the shard's first accepted sink task.

**Fix.** The first claim counts as lost only if the server has no progress of the sink at all. The claim that sees this marks the progress hash for the other sink tasks.

**Cost.** None.

**Test.** `SuccessionTest.treatsALateSinkTaskInANewServerLikeTheFirst`
