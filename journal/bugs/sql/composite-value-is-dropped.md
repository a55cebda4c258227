# `last` and `increment` dropped a composite value with a null field

**Found by** an independent model tester of queries and SQL sinks. `(Berlin,)` ended as null or as the earlier value in 1,000 of 1,000 rows.

**Cause.** `IS NOT NULL` is false for a row value with a null field, and `IS NULL` is true for one with only nulls.

**Fix.** The statements count nulls with `num_nulls`, also for keys.

**Cost.** Not measured.

**Test.** `NestedValueTest.keepsTheLastCompositeValueAndKeyWithNullFields`
