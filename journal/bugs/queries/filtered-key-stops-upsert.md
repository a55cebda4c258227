# An upsert stopped at rows that its filter excluded

**Found by** an independent model tester of queries and SQL sinks. Excluded keys such as `terminal-10` stopped a sink whose key column is a `uuid`, or became dead letters.

**Cause.** An excluded row becomes a delete, and the writer had to convert its key.

**Fix.** When a sink with a filter has a refused write, a `KeyProbe` finds the deletes whose key the key columns cannot hold, and the write is repeated without them. The probe sees only the key columns, so no other error is mistaken for that. Sinks without a filter keep their dead letters, which belong to rejected inserts.

**The first fix missed long keys.** An independent model tester of the connectors stopped a sink with a `version_column` by an excluded key of 4,000 characters, which the B-tree of the key table refuses. The probe's table now has an index too. At first it had none if a key column named its own compression, because the target could then hold a key that the probe refuses; another tester stopped such a sink. The probe's columns now get the target's compression.

**Cost.** Only after a refused write. Keys that only the server can refuse, such as unknown enum labels, are found by bisection. Not measured.

**Test.** `SqlQueryContract.skipsTheDeleteOfAFilteredKeyThatTheTableCannotHold`, `skipsTheVersionOfAFilteredKeyThatNoIndexCanHold`
