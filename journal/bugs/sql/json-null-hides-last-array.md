# Combining lost a key's last array before the JSON text `null`

**Found by** an independent model tester of queries and SQL sinks. The column was null in 1,000 of 1,000 rows, and right with `combine: false`.

**Cause.** The worker took `null` for a value, and the sink stored it as SQL null.

**Fix.** A table with such a column gets every row, and the key table records no epoch for that text.

**Rejected or failed.** The worker cannot skip that text for all sinks, because it is a value in `jsonb`, and it starts combining before it knows the table.

**Cost.** Those sinks catch up row by row. Not measured.

**Test.** `NestedValueTest.combinesNoJsonThatAnArrayColumnStoresAsNull`, `keepsAnEarlierArrayOfAnotherSpellingAfterJsonNull`
