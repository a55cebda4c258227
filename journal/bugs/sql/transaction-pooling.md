# Transaction pooling failed obscurely, and leaked settings

## Found

A model's review of the PostgreSQL sink. Through PgBouncer in transaction mode the sink left `lock_timeout` in other clients' sessions.

## Cause

The sink keeps settings, temporary tables, prepared statements and advisory locks in its session, and never checked that it had one.

## Fix

It is refused by name, before the sink sets or prepares anything. A pooler shows itself by sending another process id at the login than `pg_backend_pid()`. The sink then queries that id alternately over two connections: a session pool gives each a constant id of its own. Every transaction compares the id again.

A change of the id alone proves too little, because PgBouncer hands out the session that was used last. If the pool gives the second connection no answer within 1 s, only the check in each transaction remains.

## Other options

Supporting such poolers needs staging tables that are created in each transaction, no prepared statements, and another way to end a frozen worker's session. It was not built.

## Cost

One query for each claim. Behind a session pooler, one more brief connection, and 1 s if the pool is full. An `append` sink that got through a transaction pooler by chance now stops. The tests need PgBouncer.

## Test

`PostgresSessionTest.refusesSharedSessionBeforeItChangesASetting`, against PgBouncer in three configurations.
