# A grouped sink stopped at its own table under a publication of all tables

**Found by** an independent model tester of the queries. The error was `cannot update table "merchants" because it does not have a replica identity and publishes updates`. Debezium creates such a publication by default.

**Cause.** A table with a nullable group column has no primary key, and a unique index on a nullable column cannot be a replica identity.

**Fix.** The sink creates such a table with `REPLICA IDENTITY FULL`, in one transaction. An existing table is not altered.

**Cost.** With `wal_level = logical`, each update logs the whole former row. Not measured.

**Test.** `GroupedSinkTest.updatesGroupsInItsOwnTableUnderAPublicationOfAllTables`
