# Four ways past the check for a key in two partitions

**Found by** an independent model tester of the connectors.

**Symptom.** Of 1,000 keys, 502 were stale behind an open transaction, 1,000 after a topic was added, and 421 after a recreated topic was accepted; 14 were missing after Debezium key changes.

**Cause.** The check and the barrier ended at the last stable offset. Other topics were read only to the submission's offsets. A recreated topic was not read. Only a record's first row was hashed.

**Fix.** The baseline has high watermarks, and the check reads uncommitted records, so it waits for no transaction. Topics are compared with each other up to their present ends. A recreated topic gets new baseline ends, a barrier and a check. The check and the planner hash every row.

**Cost.** A job with several topics scans each twice. An aborted record counts as a record of its key.

**Test.** `KeyOrderTest.checksTheRecordsBehindAnOpenTransaction`, `checksAnAddedTopicAgainstRecordsThatFollowTheSubmission`, `checksTheKeysOfARecreatedTopic` and `checksBothKeysOfAKeyChange`.
