# Debezium's TOAST placeholder overwrote real values

**Found by** an independent model tester of the Kafka source and an independent model tester who read other projects' bug reports.

**Symptom.** `$value` held the placeholder, `scores[0]` became 95, its first byte, and flattened events stored it as text.

**Cause.** Only whole finished columns were compared, and only for change events.

**Fix.** Finished columns are compared under every envelope. If a column takes a part of a field or the whole row, `PlaceholderCheck` decodes those fields again as JSON. It runs with an `envelope`, and for Avro schemas that have `connect.name`.

For several array types Debezium sends null in place of a placeholder. That event equals the one of an update to null, so no decoder can tell them apart. If the event's schema shows such a type and the update has no old row, `NullToastCheck` stops the partition, until `debezium.real_nulls` declares the nulls real. Without a schema, or in a flattened event, the type or the operation is unknown, and a stop at every null would refuse every nullable column; that stays a known issue. The stop at a placeholder stays too: a log row has no way to say that a column is unchanged.

**Cost.** A second decoding for those mappings, and for updates of those types; not measured. A table with real nulls in such a column needs the option or `REPLICA IDENTITY FULL`.

**Test.** `ConnectRecordTest.rejectsAPlaceholderUnderAnyMapping` and `rejectsANullThatMayStandForAToastValue`. Expected failures: `rejectsAnEventThatMisstatesItsRow`, `updateWithAnUnchangedToastValueIsApplied`.

**Regression.** An independent model tester showed that with `dead_letter_topic` the new rejection turned 190 valid updates into dead letters, and that a `bit(8)` stopped. A rejection that asks for an option now always stops the partition, and short bit strings are exempt. Test: `MissingRecordsTest.recordThatLacksOnlyAnOptionIsNoDeadLetter`.

**More types.** The same tester showed false nulls for `inet[]`, `int4range[]`, `oid[]`, a domain over `int[]`, decimals as strings, and base64 `bytea` in a `string` column. Their schemas equal those of `text[]`, `int[]`, `bigint[]` or `text`, so a stop at every null would refuse each nullable column of those types. Each offset now keeps the columns that have had an array, bytes or base64 of 1,000 bytes, and only a null there stops. The same rule covers JSON without schemas and the insert of a changed primary key. A real null in such a column needs `debezium.real_nulls`. The first version stopped `DebeziumIT` at a key change under `REPLICA IDENTITY FULL`, after a long hexadecimal text; such text, and a partition whose last update had its old row, are now exempt. Plain JSON with a nested mapping is searched for the placeholders, and decoded again only if it has one. Tests: `rejectsANullInAColumnThatHasHadALargeValue`, `rejectsAPlaceholderUnderAnyMapping`.

An independent model tester showed that a new partition started without those columns, so 10 of 12 arrays became null after a growth. `job update` now gives every partition the columns of all, and, after another tester lost 7 of 12 arrays that way, those of the unread records that it plans. Test: `LateKeyMoveTest.newPartitionKnowsTheLargeColumnsOfTheOldOnes`.

**Still open.** A flattened event, and a value that the job has never read or that is small in a wide row. The job's records then equal those of a real null.

The reverse is a false stop: a real null in a text column that has held 1,000 characters like base64. A `bytea` under `binary.handling.mode=base64` has the same schema and the same events, and there the null is false, so no rule passes one and stops the other. Expected failure: `realNullAfterLongTextThatResemblesBase64IsApplied`.
