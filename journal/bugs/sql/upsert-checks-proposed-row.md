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

## Still open

If a PostgreSQL `BEFORE INSERT` trigger itself makes the update violate a constraint that involves a column outside the schema, the trial passes without that trigger, and the sink stops where a dead letter is due.
The expected failure is `PostgresRejectionContract.deadLettersAnUpdateThatAnInsertTriggerMakesInvalidBesideAnotherColumn`.

**Failed attempt.** A build repeated the upsert before the trial, with the stored values of the other columns in place of their defaults, and took a refusal of that as the row's fault.
That removed the expected failure's symptom. But with a trigger that initializes such a column (`NEW.maximum = 3`, where the stored row has 9), it made a dead letter of a valid update.
The server checks the trigger's whole row before it finds the key, so both triggers give the same error. A stop loses nothing, and so it stays.

## Cost

A second attempt for each refused write, including each step of the search for an invalid row. It was not timed.

## Test

`SqlValidRowContract.checksConstraintsAgainstTheUpdatedRow`; `sendsNoUpdatePastAnInsertTrigger` of both sinks
