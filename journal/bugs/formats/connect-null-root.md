# A null value became an insert of nulls

**Found by** an independent model tester who read other projects' bug reports and an independent model tester of the Kafka source.

**Symptom.** After Debezium's flattening transform, each deleted key stayed with null columns. So did one whose Avro value was the null branch of a union.

**Cause.** Only a Kafka value of length -1 was a tombstone.

**Fix.** Each decoder reports a value that encodes null, and the option `tombstones` applies to it.

**Cost.** A check of the first or last bytes of each value; not measured.

**Test.** `ConnectRecordTest.nullRootIsATombstone` and `readsAvroThatKafkaConnectHasFlattened`.
