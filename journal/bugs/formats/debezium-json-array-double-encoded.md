# The elements of `jsonb[]` became strings

**Found by** an independent model tester of the connectors. `rules[1] ->> 'limit'` was null in the copy of a table.

**Cause.** Only a whole column of the type `io.debezium.data.Json` was unquoted.

**Fix.** Kafka Connect's JSON and Avro unquote it at any depth. Text that is not JSON stays a string, so that a placeholder is still recognized. Debezium itself loses NaN and arrays of several dimensions; the manual lists them.

**Cost.** Not measured.

**Test.** `ConnectRecordTest.unquotesTheElementsOfAJsonArray` and `unquotesTheElementsOfAJsonArrayInAvro`.

**Long numbers and names.** An independent model tester showed that JSON beyond Jackson's default limits counted as no JSON, and stayed a string. The check now has the limits of a `json` column, and rejects deeper text. Test: `unquotesAJsonElementWithALongNumberAndALongName`.
