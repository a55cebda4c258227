# Valid Protobuf schemas were rejected or misread

**Found by** an independent model tester of the Kafka source and an independent model tester who read other projects' bug reports.

**Symptom.** Each record of a schema with `google.type.PostalAddress` was rejected. The default `"Z\303\274rich"` was read as `ZÃ¼rich`.

**Cause.** Most files that a registry has built in were missing. Wire's parser turns each escape into a character, where it denotes a byte.

**Fix.** The descriptors come from `proto-google-common-protos`. A default whose characters are valid UTF-8 bytes is decoded as such.

One lead stays open, shown only with a record that a model encoded: a nested message index that counts a map's entry type selects the next message. The other numbering is equally valid, so rejecting both would refuse records that are read correctly today.

**Cost.** A library of 2.9 MB.

**Test.** `ProtobufFormatTest`; `readsAMessageIndexThatCountsAMapEntryType` is an expected failure.
