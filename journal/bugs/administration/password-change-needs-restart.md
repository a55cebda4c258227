# The runbook's password change needed a restart of every worker

**Found by** independent model testers of the pipeline, twice. `sink update` printed `Updated sink`, and the PostgreSQL sink went on failing.

**Cause.** The password could come only from an environment variable, which a running process cannot change. The command cannot carry it, because options are replicated and shown.

**Fix.** The PostgreSQL sink takes `password_file`, as the Valkey sink does, and reads it at each login. That includes the probes of an open connection: with the password of its own login, they would find every other host unreachable, and the log would release no row. The Kafka and Iceberg connectors still read only variables.

**Cost.** One read of the file for each login and each confirmation.

**Test.** `PostgresFailoverTest.followsAChangedPasswordFileInNewConnectionsAndInProbes`
