# A reload made the Iceberg catalog's commits asynchronous

Found by an independent model tester who followed up the same bug of the PostgreSQL sink. After `synchronous_commit = off` arrived by a reload, a crash of the catalog's server undid commits whose rows the log had released.

**Cause.** A pooled session got its own value only if the setting was `off` when it connected.

**Fix.** Before each action the session sets its value from `pg_settings.reset_val`, with `on` for `off`. A value of the session is immune to a reload, and `reset_val` still shows a stricter one. An explicit transaction with a local value was rejected: a frozen worker would hold the lock on the table's catalog row.

**Cost.** One more query for each catalog action; not measured.

**Test.** `DurabilityTest.commitsSynchronouslyAfterEachReloadOfThePostgresCatalog`.
