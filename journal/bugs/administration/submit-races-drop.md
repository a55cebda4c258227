# A submission that overlapped a drop skipped the replay guard

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job submit` read the catalog while the job existed, and `job drop` was applied before the submission
arrived. The file was loaded again: 20,000 rows for 10,000.

**Cause.** The guard leaves a name that is in use to the coordinator's refusal, and a drop did not change the
version of the catalog, so the compare-and-set passed. Neither did `job add-column`, nor the requests of 0.1.0.

**Fix.** A checked change names the command count of the catalog that it has read. `CommandLedger` refuses it
if any later command has changed the catalog, and the command line then checks again.

Raising the version in a drop was rejected. A member that applied a drop under the previous release would keep a
lower version for good, and refuse every later change that the others accept.

**Cost.** One field in the request and one in the snapshot.

**Test.** `CommandLedgerTest.refusesASubmissionThatWasCheckedBeforeADrop`.
