# Sinks copied the wrapped key into their targets

**Found by** an independent model tester of the security guards. After a key change, the former key still unwrapped the log's key from an Iceberg property and a Valkey hash.

**Cause.** Each sink stored the whole `JobRecord` as the record of its input.

**Fix.** `OwnershipChecks.fetchJob`, from which all sinks get that record, empties `encryption`. The input digest of an encrypted job has changed, so a sink replaces its record at its first claim, or its first commit in Iceberg.

**Cost.** The records of removed sinks, earlier Iceberg metadata files and backups keep their copies.

**Test.** `SqlOwnershipContract.recordsNoKeyMaterialOfAnEncryptedJob`.
