# Short hexadecimal bytes were read as base64

**Found by** a model's review of the code.

**Symptom.** Without schemas, `dead` became the bytes `75e69d`.

**Cause.** Ambiguous values below 16 characters were taken for base64.

**Fix.** Any value that has both readings stops the partition until `debezium.hex_bytes` is set.

**Cost.** A base64 topic with short values may need `hex_bytes: false`.

**Test.** `JsonRecordTest.readsValueWithoutASchemaOrNamesTheOption`.
