# A deleted topic blocked each update of its job

**Found by** an independent model tester of the connectors.

**Symptom.** After a topic that was read to its `end_offsets` was deleted, `job update` failed, and 0 of 100 rows of the other topic were delivered.

**Cause.** Each check of the input asked the brokers about every topic.

**Fix.** The checks leave out a topic that has an end and no longer exists. If the job still needs its records, its readers stop. The first fix missed `sink add`, as another independent model tester showed. The key order of a deleted topic's rows now counts as unproven, so a keyed sink can start after them. A finished topic gives no warning about its lag.

**Cost.** One listing of the topics for each topic with an end.

**Test.** `MissingRecordsTest.deletedTopicWithAnEndFailsNoCheck`.
