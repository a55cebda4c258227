# An infinite timestamp was stored as the year 294247

**Found by** an independent model tester of the Kafka source and an independent model tester who read other projects' bug reports.

**Symptom.** JSON without schemas saved both infinities, with no error.

**Cause.** Only values with a logical type reached the bound, and not on their way to an integer column.

**Fix.** With an `envelope`, the bound also applies to timestamps without a schema, and to typed dates and times in integer columns.

**Cost.** None.

**Test.** `JsonRecordTest.readsValueWithoutASchemaOrNamesTheOption`, `ConnectRecordTest.readsValueByTheEnvelopesSchema`.
