# The replay guard did not know jobs that were dropped under 0.1.0, renamed tables or other clusters

**Found by** an independent model tester of the operator's tools. The documents admitted the last two.

**Symptom.** After the upgrade, a file that a dropped job had loaded was accepted again: 2,000 rows for 1,000.

**Cause.** A snapshot of format version 1 has no catalog, and the guard ignored rows that no recorded sink explains.

**Fix.** A table that no recorded sink has written is refused if it has rows from a log: a value in `_vnode`, or Iceberg progress.

A table without `_vnode`, or one that the role may not read, has no such evidence. The first fix let it pass, because progress
does not name its table. That doubled the rows of a job that was repeated on a new cluster. Such a table is now refused if it
has rows and its store has the progress of an unknown sink. This also costs one `--allow-replay` for each prefilled table of a schema that two clusters share.

The catalog also records each table's id, so a renamed table is compared with the input that it really has. An independent model tester showed
that the first version also needed that sink's progress beside the table, and so doubled the sums of a table in another schema.
The id now includes the system's, and suffices.

**Not fixable.** The input of an unknown sink is stored nowhere. Once a recorded sink has written the table too, refusing
would refuse every later job there, whatever its input, and the flag would lose its meaning. A store that the command line cannot reach
shows nothing at all, and submitting during its outage is ordinary use. The expected failure is in
`ReplayGuardIT.refusesEarlierInputOfATableThatARecordedSinkHasWrittenToo`.

**Failed attempt.** A build refused every table with rows beside the progress of an unknown sink, and every target that it could not read.
That removed the expected failure's symptom. But of four ordinary submissions with new input it refused three: two because another cluster's
sink wrote another table of the schema, and one during an outage. Each would need `--allow-replay`, which also skips the comparison of known input.

**Not attempted.** A worker could look for an unknown sink's rows at its first claim, if the command line could not. That needs the sink to record
that the check is owed, and a way to pass `--allow-replay` afterwards. It would not cover a table that a recorded sink has written too.

**Cost.** A submission connects to its target, and waits for a connection timeout if that does not answer.
A job that continues such a table with new input needs `--allow-replay` once.

**Test.** `ReplayGuardIT.refusesATableWhoseHistoryCannotBeEstablished`.

Without their fixes, these fail: `refusesTheInputOfATableThatWasMovedToAnotherSchema`, `acceptsTheSameInputForAnotherDatabaseFromOneTemplate`
and `PostgresSessionTest.reportsRowsThatTheRoleMayNotReadAsPossiblyLogged`.
