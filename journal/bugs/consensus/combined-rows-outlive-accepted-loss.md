# A keyed sink committed combined rows of lost checkpoints

**Found by** an independent model tester of the coordinators and the blob service.

**Symptom.** After `force-join`, 80 of 80 keys matched no prefix of the saved rows, and the sink then stopped at a gap.

**Cause.** `CombinerPool` keeps a closed task's tables for 30 s, and its successor adopted them although the log had reused their epochs.

**Fix.** The pool's key includes the history id, which the assignment carries.

**Cost.** One optional field.

**Test.** The scenario `rollback`, with the planted fault `adopt-combined-rows-of-lost-checkpoints`.
