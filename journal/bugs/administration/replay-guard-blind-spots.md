# The replay guard read a standby, missed a progress table, and passed on errors

**Found by** an independent model tester who followed the leads of other reports, and a model's review of the code.

**Symptoms.** 10,000 rows were doubled when the URL's first host was a lagging standby, and when the dropped job had its
own `progress_table` in a database that was then moved. A target that could not be read passed the guard, as did a sink whose
stored options the connector no longer accepts.

**Cause.** The check took the first host that answered, read only the new sink's progress table, and returned an empty
result for any failure.

**Fix.** The check connects to the primary, as the sink does. `Sink.inspectTarget` gets the other sinks' options and
reads their progress tables too. It throws if it cannot read the store, and the table then counts as a copy of each known table
of its name. A missing database or file is no failure. Options that no longer parse are compared by their table name.

Refusing every unreadable target was rejected, because submitting a job while its sink is down is ordinary use.

**Cost.** The same input can go to a second table of the same name only while the command can read that target, or with
`--allow-replay`.

**Tests.** `SqlSuccessionContract.findsTheProgressOfAnotherSinkInThatSinksProgressTable` and
`ReplayGuardIT.refusesATableWhoseHistoryCannotBeEstablished`.
