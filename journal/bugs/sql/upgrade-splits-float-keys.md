# After the upgrade, a large float32 key had two rows

## Found

An independent model tester of the operator's tools. A SQLite table had 7 rows for 5 keys.

## Cause

Release 0.1.0 stored a float's shortest decimal form, 123456790, and the next release its exact value, 123456792.

## Fix

Where the two differ, the SQLite sink looks for the older form and keeps using that row. No float32 has that value, so it is no other key of the log. If the table has both, the sink stops.

PostgreSQL has the same change for a float key in an integer column. There the older form may be another writer's distinct key, so the sink does not use it. It stops before it inserts the second row, and gives the statement that converts the keys.

## Cost

In SQLite, two lookups for each row with such a key. In PostgreSQL, one query for each write that has one.

## Test

`SqliteSinkTest.findsFloatKeyInTheFormOfTheFirstRelease`; `PostgresRejectionContract.stopsAtAFloatKeyThatTheFirstReleaseStoredInAnIntegerColumn`.
