# Debezium's TOAST placeholder overwrote real values

**Found by** an independent model tester of the Kafka source and an independent model tester who read other projects' bug reports.

**Symptom.** `$value` held the placeholder, `scores[0]` became 95, its first byte, and flattened events stored it as text.

**Cause.** Only whole finished columns were compared, and only for change events.

**Fix.** Finished columns are compared under every envelope. If a column takes a part of a field or the whole row, `PlaceholderCheck` decodes those fields again as JSON. It runs with an `envelope`, and for Avro schemas that have `connect.name`.

For several array types Debezium sends null in place of a placeholder. That event equals the one of an update to null, so no decoder can tell them apart. A stop at each such null would refuse every table with a nullable array, so it stays a known issue. The stop at a placeholder stays too: a log row has no way to say that a column is unchanged.

**Cost.** A second decoding for those mappings; not measured.

**Test.** `ConnectRecordTest.rejectsAPlaceholderUnderAnyMapping`. Expected failures: `rejectsAnEventThatMisstatesItsRow`, `updateWithAnUnchangedToastValueIsApplied`.
