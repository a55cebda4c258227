# The jar of 0.4.0 restored a later SQL savepoint without its rows

**Found by** an independent model tester of upgrades.

**Symptom.** A job went back to the jar of 0.4.0. Each key's next update lacked its former row, so a grouped sink counted 200 rows for 100, without an error.

**Cause.** The generator's rows have moved to a state with another name, and Flink ignores a state that an operator does not claim.

**Fix.** The generator also stores a value of the enum `StateNeedsEpochlog05OrLater`. Flink loads the classes of all states at a restore, so the earlier jar fails with that name before it reads a row.

**Rejected.** An incompatible serializer for the former state, which the migration has to read with its original one. Writing both states, which doubles their size and has no form for a Top-N's replaced rows.

**Cost.** A job that writes updates to a table with a `PRIMARY KEY` cannot return to the earlier jar.

**Test.** `SqlRetractionIT.savepointIsUnreadableWithoutTheClassesOfThisRelease`, which failed before.
