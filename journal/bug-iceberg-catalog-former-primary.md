# An Iceberg catalog stayed on a former primary, or shared its session

## Found

A model's review of the code, after the same bugs of the PostgreSQL sink.

## Cause

The driver took the first host that answered, and kept it. Behind a transaction pooler, the session that was made synchronous need not be the one that commits.

## Fix

The catalog's pool connects as the PostgreSQL sink does, refuses transaction pooling, and looks for a newer primary before an action if 2 s have passed.

**Open:** the coordinator records no timeline for a catalog. While only the former primary answers, it is used unless it lacks commits, and nothing holds the log back after an outage.

## Cost

One login for each worker and host every 2 s while the catalog is in use. A catalog behind a transaction pooler now stops. It was not timed.

## Test

`DurabilityTest.leavesAFormerPrimaryOfThePostgresCatalog`, which holds the expected failure, and `refusesTransactionPoolingOfThePostgresCatalog`
