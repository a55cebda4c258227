# A pending `--allow-replay`, or a missing record, exempted later input

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two updates during an outage of the database, only the first with `--allow-replay`, left 4,000 rows with 3,000 ids. So did an update of a job that had finished before the upgrade from 0.3.0.

**Cause.** A permit was a count, and a sink with progress and no record was exempt. The next claim applied either to whatever input the job had by then.

**Fix.** A sink stores the job's source and split count at each permit and at the raise to level 0.5. SQL and Valkey sinks record that input without a comparison, and then check the remainder like any added input. The Iceberg sink checks the remainder before it records.

**Rejected.** Storing the input in `TableAdoption` would publish source options in the writer records.

**Cost.** Needs feature level 0.5. One copy of the source options for each such sink. Input that was added before the finalization stays exempt.

**Test.** `RecordedInputTest`; `checksInputThatIsAddedBeforeAPermitIsApplied` for each kind of sink; `SqlOwnershipContract.checksInputThatAnUnrecordedSinkGainsAfterTheUpgrade`.
