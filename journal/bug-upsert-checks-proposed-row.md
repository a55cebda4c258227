# An upsert checked constraints against a row that it never stored

## Found

An independent model tester of the SQL sinks. With `CHECK (spent <= credit_limit)` and `credit_limit` outside the schema, all 100 valid updates became dead letters, in both databases.

## Cause

`INSERT ... ON CONFLICT` checks the row that it would insert, with defaults in the other columns, before it finds the key.

## Fix

After such a refusal the write is rolled back and repeated: it updates the existing keys, and inserts only the others. Only a refusal of that counts.

An independent model tester of this fix showed that the repeat sent a whole batch past a `BEFORE INSERT` trigger: about 300 other keys kept a value that it masks. With such a trigger, the repeat is now only a trial of the isolated row, and the sink stops if that is a valid update. In PostgreSQL a trigger whose function also fires before an update needs no stop.

## Other options

Always updating first was not built: `BEFORE INSERT` triggers would no longer see the updates of tables that work today.

## Cost

A second attempt for each refused write, including each step of the search for an invalid row. It was not timed.

## Test

`SqlValidRowContract.checksConstraintsAgainstTheUpdatedRow`; `sendsNoUpdatePastAnInsertTrigger` of both sinks
