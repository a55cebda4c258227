# The SQL sink wrote a part of a rejected `json` value to Flink's logs

**Found by** an independent model tester of the Flink connector.

**Symptom.** `Unrecognized token 'DE89370400440532013000'` appeared in the logs of the task manager and the job manager, and in the exception history.

**Cause.** `TableColumn.getJson` attached the parser's exception, whose message quotes the token.

**Fix.** The error has no cause. The other conversions of that class name only the column.

**Cost.** None.

**Test.** `SqlSinkIT.errorForInvalidJsonOmitsTheValue`.
