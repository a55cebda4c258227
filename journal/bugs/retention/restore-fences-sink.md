# After a restore of the coordinator, a sink stayed fenced

**Finder:** an independent model tester of the operator's tools.

**Symptom.** A job's input had ended, and its sink had a backlog. A worker restarted after the coordinator's backup, and the backup was restored. No loss was reported, `force-join` had no effect, and the sink repeated "generation 2 is fenced" at 3,000 of 50,000 rows.

**Cause.** Only a newer blob or checkpoint showed a rollback, and this job had written neither. Without that evidence the lost generations were never skipped.

**Fix.** The mark that blob nodes keep also has the index of the leader's last applied Raft entry. A new leader compares it with the first entry of its term. That index, unlike a counter in the state, is the same on all members.

An independent model tester of this fix found that such a job did not show the loss, which was reported as an error of blob placement. Every job shows it now (`showsTheLossForAJobWhoseInputHasEnded`).

**Cost.** A blob node now stores its mark, at most every 5 s, after any command. A restore that loses any command waits for `force-join`.

**Test.** `MetadataLossTest.noticesLostCommandsThatWroteNoBlobAndNoCheckpoint`.
