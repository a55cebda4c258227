# `--allow-replay` had no effect around the upgrade from 0.3.0

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command succeeded, and the sink then stopped before its first row. No row was wrong.

**Cause.** The command line of 0.3.0 sends no permit, and feature level 0.3 cannot store one.

**Fix.** Not fixed: the old command line gives the cluster nothing to act on, and storing a permit at level 0.3 would make members of 0.3.0 diverge. The stop is safe, and `sink adopt` ends it. The new command line now says so, and the upgrade page does.

**Cost.** None.

**Test.** The expected failure `UnfinalizedIssuesTest.keepsAReplayPermitUntilTheFinalization`.
