# A null became its column's default

**Found by** an independent model tester who read other projects' bug reports; see `debezium-misstated-rows.md`.

**Symptom.** With Kafka Connect's default settings, 20 rows with null in a `DEFAULT 500` column were stored with 500.

**Cause.** The converters write an optional field's default in place of its null. Two earlier looks judged that undetectable, because the row equals one that has the default. They overlooked `source.snapshot`: it is optional with the default "false", and Debezium 3.7.1 leaves it null in a streamed event. So it is "false" under a converter that replaces nulls, and null under `replace.null.with.default=false`.

**Fix.** `DefaultValueCheck` stops at an insert or update that shows such a converter, if a column reads a nullable field whose value equals the default in the event's schema. `debezium.real_defaults` stores the value.

On real Debezium, 11 column types stopped before the wrong row, with `JsonConverter` and with Apicurio's Avro converter. The same table passed under a converter that keeps nulls, and so did a required column with a default. Confluent's converter was not run.

**What remains.** A snapshot event has a real `source.snapshot`. The row with null under one converter and the row with 500 under the other were captured with the same schema and the same `after`, so a stop would hit the documented setup. Flattened events and JSON without schemas have no evidence either.

**Cost.** Under a replacing converter, a row that really has the default stops until the option is set. A streamed row of a table with such a field is decoded once more; not measured.

**Tests.** `DefaultValueTest`, of whose cases 21 failed before. It has the expected failure `rejectsASnapshotRowWhoseNullWasReplaced`.

**Snapshots, in 0.6.0.** A snapshot row that equals a nullable column's default now stops too, unless a null in another such column of the row shows that the converter keeps nulls. The two inputs are still equal, so one of them must pay. Users of the default converter lose nothing, because their first streamed default already asked for the option. Users of the documented converter set `real_defaults` once. Remembering the evidence of earlier events was rejected: a snapshot comes first, and a stop would then depend on where a worker had restarted. The former expected failure is the test.
