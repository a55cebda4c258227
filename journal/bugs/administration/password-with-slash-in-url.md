# A password with a slash in a URL was stored and shown

Found by an independent model tester of the Iceberg sink. `s3a://user:a/b@bucket` and `http://user:a/b@host` were accepted, and the password reached the Raft log, a worker's log and the status.

**Cause.** The search for user information ended at the first slash.

**Fix.** No delimiter ends it. An `@` is accepted only after an Azure container, in a path with no colon before it (not in HTTP), and in the value of a public JDBC parameter. `user:password@host` without a scheme is refused too. Of the other connectors, PostgreSQL's `url` missed a password with both `/` and `?`. Kafka's properties, servers and registry URL refuse every `@` already, and SQLite's URL names a file.

**Cost.** An `@` in the path of an HTTP URL must be written as `%40`. Stored Iceberg jobs are not checked again.

**Tests.** `IcebergOptionsTest.refusesValueThatIsNotKnownToBePublic`, and the invalid options of `PostgresSinkTest`.

An independent model tester of this fix then found that a password with a colon or a leading slash still passed if the endpoint had no scheme. That is refused too. A tester of the operator's tools found that PostgreSQL's `url` stored `?pwd=` and `?passwd=`, which the driver ignores, and an encoded `@` in the host. Those are refused, with `pass`, `secret` and `token` (`PostgresSinkTest.refusesSecretInOptionsWithoutRepeatingIt`).
