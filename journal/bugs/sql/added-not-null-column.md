# An added NOT NULL column made dead letters of the backlog

## Found

An independent model tester of the SQL sinks. After `ADD COLUMN declined bigint NOT NULL DEFAULT 0` and `job add-column`, 900 of 1,100 rows became dead letters. An identity column was accepted too, and then stopped the sink with the server's message.

## Cause

Rows that were saved before the column have null in it, and the check looked only at types.

## Fix

A sum without a value starts at 0 in a `NOT NULL` column, so the usual counter works. `job add-column` refuses any other such column. It cannot always reach the table, so the sink also stops, and makes no dead letter, at a null in a `NOT NULL` column that was added after its first claim.

In the keyed modes, a column that is `GENERATED ALWAYS AS IDENTITY` is refused with the `ALTER TABLE` that admits it.

## Other options

Writing the default in place of null was not built: binary `COPY` cannot ask for one, and an explicit null would be replaced too.

## Cost

An added column that should send nulls to the dead-letter table needs `CHECK (... IS NOT NULL)`, because the sink cannot tell such a null from an absent column.

## Test

`SqlValidRowContract.stopsAtAnAddedColumnThatTakesNoNull`, `startsAnAddedCounterThatTakesNoNullAtZero`; `PostgresRejectionContract.namesTheRemedyForAnIdentityKey`
