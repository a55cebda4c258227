# Dead letters kept revoked credentials for three minutes

**Found by** an independent model tester of the connectors. After a rotation of the credentials, every partition waited at its next rejected record for 184 s.

**Cause.** The producer of the backups lives while records are rejected, and retries a failed authentication until its timeouts.

**Fix.** It is closed within a second of a change of its properties, whether that precedes or follows the revocation.

**Rejected.** Closing it after the source's `timeout` would never finish a backup that a quota delays.

**Cost.** `properties_file` is read every second while that producer exists.

**Test.** `QuotaTest.replacesTheProducerOfBackupsWhenItsPropertiesChange`.
