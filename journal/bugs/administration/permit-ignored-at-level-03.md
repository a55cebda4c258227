# `--allow-replay` had no effect around the upgrade from 0.3.0

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command succeeded, and the sink then stopped before its first row. No row was wrong.

**Cause.** The command line of 0.3.0 sends no permit, and feature level 0.3 cannot store one.

**Fix.** Applying the permit at level 0.3 would make members of 0.3.0 diverge, but they store a sink's settings with their unknown fields. The command line now puts the permit of a new sink there, and the raise to level 0.5 applies it. A later change of those settings drops it, and so does a finalization by 0.4.0; the stop is then safe.

**Not fixed.** The command line of 0.3.0 sends the same request with and without the option, so the cluster cannot tell the two apart. `job update` may send no sink's settings, so it and `sink update` still print a notice. `sink adopt` ends the stop.

**Cost.** One optional field.

**Test.** `UnfinalizedIssuesTest.keepsTheReplayPermitOfANewSinkUntilTheFinalization`, and the expected failure `keepsAReplayPermitUntilTheFinalization`.
