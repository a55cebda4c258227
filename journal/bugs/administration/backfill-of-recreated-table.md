# A backfill got the offsets of a removed sink

**Found by** an independent model tester of queries. After `sink remove`, `DROP TABLE` and a new sink of the same table name, the advised range left 1,000 of 3,000 records uncounted, and the right one was refused.

**Cause.** The guard counted every former target at the location, and reported the first. Only claims read which writers the table's records call obsolete.

**Fix.** `TargetSearch.isObsolete` exempts an ended sink that the store records, but not for the present table. Valkey and Iceberg have no such record, so several sinks give no advice there.

**Cost.** Not measured.

**Test.** `BackfillIT.namesTheRangeOfTheTableAsItIsNow`.
