# The replay guard did not know jobs that were dropped under 0.1.0, renamed tables or other clusters

**Found by** an independent model tester of the operator's tools. The documents admitted the last two.

**Symptom.** After the upgrade, a file that a dropped job had loaded was accepted again: 2,000 rows for 1,000.

**Cause.** A snapshot of format version 1 has no catalog, and the guard ignored rows that no recorded sink explains.

**Fix.** A table that no recorded sink has written is refused if it has rows from a log: a value in `_vnode`, or Iceberg progress.

**Not fixed.** A SQL table without `_vnode` has no such evidence. Refusing any non-empty table beside the progress of an unknown
sink was considered. But progress does not name its table, so that refuses every prefilled table of a database that two
clusters share. For the same reason, unknown rows are not noticed once a recorded sink has written the table too. The expected
failures are `SqlSuccessionContract.recognizesTheRowsOfAnUnknownSinkInATableWithoutLogPositions` and
`ReplayGuardIT.refusesTheInputOfARenamedTableThatARecordedSinkHasWrittenToo`.

**Cost.** The first submission for a table connects to its target, and waits for a connection timeout if that does not answer.
A job that continues such a table with new input needs `--allow-replay` once.

**Test.** `ReplayGuardIT.refusesATableWhoseHistoryCannotBeEstablished`.
