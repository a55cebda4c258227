# A leader's slow clock exempted the backlog from the read limit

**Finder:** an independent model tester of the core.

**Symptom.** After a restart with the coordinators' clocks 10 minutes behind, lanes read 44 MB in 15 s under a limit of 100 KiB/s.

**Cause.** Epochs of the last 10 s need no budget, and a completion time in the future counted as recent.

**Fix.** A time over 10 s in the future counts as historical. It costs nothing.

**Test.** `ReadBudgetTest.exemptsNoBacklogFromTheCeilingUnderALeaderWhoseClockIsBehind`.
