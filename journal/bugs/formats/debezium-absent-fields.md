# A generated column became null, and a waiting event doubled its row

**Symptom.** Debezium streams no generated column. Unless a sampled snapshot row had a value of it, every streamed event stored null.

| Option | Verdict |
|---|---|
| Sample the first 100 records of each partition | The former design. It misses a topic without its snapshot, and made a job's first event wait for every partition. Deleted. |
| Stop at every absent field | Exact, but stops the history of every column that was added later, and each lagging partition after a `job update` that adds one. |
| Accept the absence once any streamed event has had the field | Passes a dropped column. But PostgreSQL makes a column generated by dropping and adding it, with the same events. |
| Accept it only if a later event has the field | Chosen. A snapshot event counts only for an earlier snapshot event, because snapshots include generated columns. |

The search for that event is bounded, but no row depends on the bound: without evidence the partition stops, and searches again at each retry. The pass that reads `op` and the old key now also notes which fields exist, so an event with nulls needs no further decoding.

**Cost.** A dropped column now always needs `debezium.absent_columns`.

**Limit.** A column that the connector begins to send later, as after a change of its exclude list, has the events of an added column, unless the partition's snapshot had it.

**The doubled row.** The first version saved every event that waited for the search. `ChangeEventDecoder` removed its rows at a rejection, but not at a `DecoderUnavailableException`. That bug was in 0.3.0 too: it checks an insert's record key after appending the row, so an Avro event whose key schema was not fetched yet gave `INSERT 1; INSERT 1`. `upsert` hid it from `DebeziumIT`. The decoder fixture now asserts that no waiting record leaves a row.

**Test.** `AbsentFieldTest`, of which 5 of 11 cases failed before, and `ConnectRecordTest.appendsOneRowForAnEventWhoseKeySchemaIsNotFetchedYet`.

**A repeated event after a snapshot.** An independent model tester killed Kafka Connect after `ADD COLUMN` and a snapshot. It repeated an update without the column, which stopped its partition for good, because the preceding snapshot had a value there. The offset now has that snapshot's position, and an older event needs only the usual later one. Test: `AbsentFieldTest.passesARepeatedEventFromBeforeASnapshotWithTheAddedColumn`, which failed before.
