# A reload made the PostgreSQL sink commit asynchronously

## Found

An independent model tester of the SQL sinks. After `ALTER SYSTEM SET synchronous_commit = off` and a reload, a crash took a committed sum from 15,105 back to 14,103.

## Cause

The session set its own value only if the setting was `off` when it connected. Otherwise it followed the configuration file.

## Fix

The session always sets a value, which covers the claim. Each transaction takes the server's present default, with `on` for `off`, so a reload to a stricter value is followed too.

## Cost

Two more statements in the round trip that opens a transaction. It was not timed.

## Test

`PostgresSessionTest.commitsSynchronouslyAfterEachReload`
