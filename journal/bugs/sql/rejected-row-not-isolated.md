# Several kinds of rejected row were neither named nor dead-lettered

## Found

An independent model tester of the SQL sinks. A trigger's own SQLSTATE made the sink retry for ever. `ASSERT`, `INTO STRICT`, a character outside the database's encoding and SQLite's `RAISE(ROLLBACK)` stopped it without naming the row.

## Cause

Only P0001 counted as a trigger's refusal. The dead letter repeated the character. The search for the row assumed that its savepoint survived.

## Fix

Class P0, and any state that `RAISE` chose outside the operational classes, are row errors. An error that merely arises inside a trigger is not: a missing table would make a dead letter of every row. For the same reason a policy's refusal names the row and stops. The first version missed one inside a trigger, and an independent model tester got 500 dead letters for 500 valid rows. Dead letters escape other characters than ASCII unless the database stores Unicode.

A SQLite table that may roll back is written row by row. The lane remembers the row that ended the transaction, and repeats the transaction with its dead letter.

## Cost

Such a SQLite table gets no combined changes, and each of its rejected rows costs a reconnection. An independent model tester measured about 11 dead letters a second.

## Test

`PostgresRejectionContract`; `SqliteSinkTest.repeatsTransactionThatATriggerRollsBackWithDeadLetters`
