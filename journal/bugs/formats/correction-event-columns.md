# A correction could not set a `$event` column

**Found by** an independent model tester of the Kafka source.

**Symptom.** The corrected row had a null `version_column`, which stopped the whole sink.

**Cause.** A correction filled only the value's and the record's columns.

**Fix.** `ReplacementDecoder` takes them from the original event, or from the file by column name, and rejects a file that leaves one unknown.

**Cost.** None.

**Test.** `ConnectRecordTest.correctionKeepsOrSuppliesTheEventColumns`.
