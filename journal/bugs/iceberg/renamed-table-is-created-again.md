# The sink created an empty table in place of a renamed one

**Symptom.** An independent model tester renamed or dropped a sink's table. The sink stopped with "progress is missing", but had first created an empty table under the old name, so the rename could not be undone.

**Cause.** Every claim opened the table with a call that creates a missing one.

**Fix.** Only a first claim creates it, which includes the one after `sink rewind --trust-target`.

**Cost.** A later claim of the committing sink task loads the table once more, without its snapshots. Not measured.

**Test.** `IcebergContract.createsNoTableInPlaceOfOneThatWasRenamed`
