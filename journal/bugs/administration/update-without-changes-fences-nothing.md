# A timed-out `job update` took effect after the update that withdrew it

**Found by** an independent model tester of the operator's tools.

**Symptom.** An update to `retention: 0s` timed out. The previous file was applied again, and "already matches". The delayed
request then arrived, and a restore had 566 of 20,000 rows.

**Cause.** An update without changes sent no command, so the command count did not fence the delayed one.

**Fix.** `job update` sends an empty command before it reads the job.

**Cost.** One more Raft entry for each update.

**Test.** `SinkSuccessionIT.fencesEarlierCommandsWithAnUpdateThatChangesNothing`.

The test fails without the fix.
