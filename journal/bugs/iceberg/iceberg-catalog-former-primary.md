# An Iceberg catalog stayed on a former primary, or shared its session

## Found

A model's review of the code, after the same bugs of the PostgreSQL sink.

## Cause

The driver took the first host that answered, and kept it. Behind a transaction pooler, the session that was made synchronous need not be the one that commits.

## Fix

The catalog's pool connects as the PostgreSQL sink does, refuses transaction pooling, and looks for a newer primary before an action if 2 s have passed.

That left the first read on a former primary to release the last minute before an outage. A read now carries the PostgreSQL sink's suspicion of a failover, and the coordinator then records no confirmation.

**Not fixable:** as [for the PostgreSQL sink](../sql/former-primary-gets-rows.md), a former primary that alone answers is used, unless it lacks commits.

## Cost

One login for each worker and host every 2 s while the catalog is in use. A catalog behind a transaction pooler now stops. With a host down, the retention lasts up to 60 s longer. It was not timed.

## Test

`DurabilityTest.leavesAFormerPrimaryOfThePostgresCatalog`, which holds the expected failure, and `refusesTransactionPoolingOfThePostgresCatalog`; `SinkCommitTest.releasesNoRowOnTheEvidenceOfASuspectedFormerPrimary`
