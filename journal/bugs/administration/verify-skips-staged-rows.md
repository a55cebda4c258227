# `log verify` did not check staged rows

**Found by** an independent model tester of the operator's tools.

**Symptom.** All three replicas of 10,000 staged rows were damaged, and the command exited with 0 after checking 0 blobs.

**Cause.** It listed blobs by committed epoch, and a staged cut has none.

**Fix.** The coordinator lists a job's blobs by id, with every blob whose committed length is above 0.

**Cost.** One request field. `log verify` needs an upgraded coordinator.

**Test.** `ExternalWriterIT.pendingCommitSurvivesFailuresAndTheCapBlocksOnlyRows`.
