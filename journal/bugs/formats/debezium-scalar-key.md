# A scalar record key deleted the wrong rows

**Found by** an independent model tester of the Kafka source.

**Symptom.** With the record key `id` and the schema's key `account`, 30 live rows were deleted and 30 deleted rows stayed.

**Cause.** Only keys with fields were checked against the schema's key. A tombstone's single value was taken for that key.

**Fix.** A single value must equal the key of its event's row. Inserts are checked too, since a rejected delete event may become a dead letter while its tombstone is applied. A `StringConverter` key must name the key's fields. With `full_before` such tombstones are ignored, and gaps stop the partition.

**Cost.** A scalar key is decoded for each event. Updates and deletes with a key that `key_format: auto` cannot read now stop until it is set.

**Test.** `ConnectRecordTest.deletesOnlyTheRowThatTheRecordKeyNames` and `scalarTombstoneDeletesNothingUnderFullBefore`.

**Regression.** An independent model tester showed that a quoted key stopped at each update. The comparison now reads it as JSON. Test: `comparesAQuotedRecordKeyWithoutAKeyFormat`.

A model's review showed that a single value that cannot be compared (a date or `bytea` from `StringConverter`, text with a leading quote) stopped with the claim that the schema's key is not the table's. The error now names both causes and the option for each. The stop stays, since such a key equals that of another column. Test: `namesTheOptionForARecordKeyThatCannotBeCompared`.
