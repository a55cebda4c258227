# Open bugs in the SQL sinks' succession

An independent model tester of `6e683b0a` found these on real processes. None has an attempted fix or a test. The commit stays, because the bugs that it fixed gave wrong rows without an error.

- **Deleted keys return, also before that commit.** Table a is replaced by b, keys are deleted, a is refilled from b, and b is replaced by a. By reading, `listTableWriters` ranks a's first sink above b's newer one, so an outdated key table is adopted.
- **Deleted keys return after the new stop's advice.** A rename into another schema takes two statements. A retry between them creates an empty key table. One transaction passes.
- **New false stop.** `mayHaveMoved` lists a former sink whose schema the role may not use, and `findKeyTable` rethrows SQLSTATE 42501.
- **New false stop.** The `TargetRegistry` row outlives its job, so a child table's sink waits for a sink that no longer exists.
