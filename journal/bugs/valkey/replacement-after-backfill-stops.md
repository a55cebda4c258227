# A Valkey or Iceberg replacement stopped as a replay after a backfill

**Found by** an independent model tester of the connectors, on real processes.

**Symptom.** After the documented backfill, `sink add --replace` succeeded, and the new sink stopped until `sink adopt --allow-replay`. No row was lost.

**Cause.** Both sinks took the accepted input only from their own record. A replacement had none, so it compared its job's whole input with the backfill's.

**Fix.** As in the SQL sinks, a replacement takes the accepted input from the record of the last replaced sink, and compares only what the job has gained since. In Valkey that record must be of the same keys and shard.

**Cost.** None in a commit.

**Test.** `OwnershipTest.checksOnlyTheInputThatAReplacementAdds`, `WriterCheckTest.checksOnlyTheInputThatAReplacementWithItsOwnProgressAdds`
