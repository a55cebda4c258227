# Decimals within a `json` column were stored as base64

**Found by** an independent model tester who read other projects' bug reports.

**Symptom.** `[12.50, -3.25]` became `["BOI=", "/rs="]`.

**Cause.** Only a field's own logical type chose its decoder.

**Fix.** `NestedDecimals` follows the envelope's schema through a value that has a decimal. Avro converts Debezium's variable-scale decimals too. JSON without schemas has no type to follow.

**Cost.** Such values are parsed a second time; not measured.

**Test.** `ConnectRecordTest.readsValueByTheEnvelopesSchema` and `readsAvroThatKafkaConnectHasFlattened`.
