# An `increment` sink kept the text of an earlier epoch

**Found by** the developers, who left it open, and an independent model tester of the guards. Two embedded writers took turns with each key, and 500 of 1,000 rows ended with the text of epoch 5 instead of 6.

**Cause.** An unsharded `increment` checks no key order, so each sink task wrote its own vnode's last value.

**Fix.** While the job's key mapping is unproven, the sink keeps each value's epoch in its key table, as for inexact keys. From feature level 0.5, the first unproven epoch restarts its sink tasks. Below that level, they learn it at their next restart.

**Rejected or failed.** A stop, as in `upsert`, would refuse rows whose order the epochs give.

**Cost.** Such a sink uses a key table and is not combined, because a combined change does not show its text's epoch. Writers that use `createVnodeMapper()`, and ordinary Flink jobs, pay nothing. Not measured.

**Test.** `SqlQueryContract.keepsTheTextOfTheLatestEpochIfWritersMayShareAKey`, `KeyMappingTest.restartsAnIncrementSinkAtTheFirstUnprovenEpoch`
