# Five kinds of table differ from their Debezium copy

**Found by** an independent model tester who read other projects' bug reports.

**Symptom.** An unchanged TOAST array and a generated column became null, a null became the default, a deferrable key lost 19 of 20 rows, and deletes under another replica identity named the key 0.

**Cause.** The events are incomplete or wrong before the source reads them.

**Fix.** The array now stops its partition if the event has a schema; see `bug-debezium-toast-placeholder.md`. The others have no fix; `docs/connectors/formats.md` has the table setup that avoids each. The array, default and identity events equal those of correct changes. A deferrable key can be detected only with the last row of each key, which the source does not keep. A generated column is absent from streamed events, as is any column in events from before it was added. A stop at every absent field would refuse each added column; a stop only after an earlier event had the field needs that set of fields in each partition's offset, which was not built.

**Cost.** None.

**Test.** `ConnectRecordTest.rejectsAnEventThatMisstatesItsRow`, an expected failure.
