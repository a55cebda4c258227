# Avro, Protobuf, Debezium and one mapping

The Kafka source read only flat JSON, and a producer's new field stopped a partition.

## One tree of targets

Options compile to a tree of `FieldTarget`: ignored, a column, a container, or several of those.
Each format walks that tree. Converting every format to JSON first would be less code, but loses the
logical types and cannot be faster than JSON; it was not built. Debezium is only another tree, so it
works in every format. It reads an event twice, because `op` follows the rows.

## Decoders

- **Avro** uses the library's `BinaryDecoder` under readers compiled for each writer's schema. Its
  source shows checks that we had to add: any byte but 1 is `false`, and an array of nulls takes no
  bytes, so a few bytes can claim billions of items.
- **Protobuf** uses `DynamicMessage`, so merging, packing and oneofs are the library's. Each value is
  an object, so a large record's values are counted first. It has not been timed. A registry serves
  `.proto` text, which protobuf-java cannot parse; Wire's parser does.
- **The registry** is asked on a virtual thread. Only error 40403 from every instance, three times,
  blames the record: a proxy's 404 must not turn a topic into dead letters.

## Debezium's defaults

- A delete's `before` may hold zeros outside the key. A version of 0 would make a sink ignore the
  delete, so a `DELETE` row has only the key. For the same reason another key than the table's stops.
- `"1234"` is both a number and base64. Without a schema it stops and names the options.
- An unchanged TOAST value arrives as a placeholder. Keeping the old value needs an "unchanged" marker
  in blocks and in every sink. That was not built, so the partition stops.
- Debezium delivers at least once, so `increment` is refused, and updates need no `UPDATE_BEFORE`.
