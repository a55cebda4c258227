# Valid Protobuf schemas were rejected or misread

**Found by** an independent model tester of the Kafka source and an independent model tester who read other projects' bug reports.

**Symptom.** Each record of a schema with `google.type.PostalAddress` was rejected. The default `"Z\303\274rich"` was read as `ZÃ¼rich`.

**Cause.** Most files that a registry has built in were missing. Wire's parser turns each escape into a character, where it denotes a byte.

**Fix.** The descriptors come from `proto-google-common-protos`. A default whose characters are valid UTF-8 bytes is decoded as such.

A nested message index that counts a map's entry type selected the next message. Confluent's Java serializer counts the messages of the schema's text, and its Python serializer those of the descriptor, which has the entry types. Using either numbering misreads the other, and a registry's text need not keep the order of maps and messages. So a record that also parses as another possible message now stops, until `protobuf_messages` names it. An independent model tester showed that the choice also applied to a later schema with reordered messages, and that a message of only default values never stopped. An entry now names the schema id, and an empty message fits every candidate. This was shown only with records that a model encoded.

**Cost.** A library of 2.9 MB.

**Test.** `ProtobufFormatTest`.

An independent model tester later showed that the default `"\u00e9"` became `u00e9`, because Wire knows no Unicode escapes, and that a byte order mark or adjacent literals made a schema unparsable. `ProtoText` rewrites those before Wire parses the text. Tests: `ProtobufFormatTest.readsTheStringLiteralsOfADefault` and `readsASchemaWithAByteOrderMark`.
