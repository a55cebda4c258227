# A late sink got rows that were not saved under its requirements

**Found by** an independent model tester of the Kafka source.

**Symptom.** An `append` job read across a growth. `sink add --from retained` then gave an `upsert` table 181 to 376 stale keys of 1,000, with no error.

**Cause.** Requirements were checked against the topic at the command. Nothing recorded that earlier epochs were read without barriers, or past gaps that another mode cannot pass.

**Fix.** When a job gains a requirement, the source is asked whether the saved rows meet it. If it cannot show that, the coordinator records the last epoch under the requirement's name. `RequirementHistory` checks every later `sink add`, `sink update` and `job update` against those records, so a second sink is checked too. An updated sink is checked from its retained rows, which a rewind delivers again. Kafka shows key order by a single partition, by an unchanged count and no records before the submission, or by an unchanged count and a complete scan.

**Rejected.** Refusing every earlier start also refuses the default `--from backlog` on any live job whose topic never grew. A scan alone proves nothing once retention or compaction has removed records.

**Gaps of the first version**, from the cases of an independent model tester of the fix. Several topics counted as proven although the records of one had expired; now each needs a complete scan. A deleted topic made the command fail; now its rows are unproven. A sharded sink was accepted while records from before a growth were unread; now it is refused until they are saved. Stages that were planned for deleted keys only served a later sink that orders all keys; now `partitioned_by_key` plans them again. Each has a case in `KeyOrderTest`.

**Cost.** Added fields in the job and the request. The command may scan the topic twice. A sink that an earlier release added is not checked afterwards. The job reads on during the command, so a growth after the last request to the brokers, or a gap that it passes after its offsets were fetched, is not recorded.

**Test.** `JobChangesTest.startsNoSinkInEpochsThatMayNotMeetItsRequirement` and `givesNoSinkARequirementThatItsRetainedRowsMayNotMeet`; the three tests of unproven requirements in `KeyOrderTest`; `KafkaTopicChangesIT.addsNoKeyedSinkBeforeAGrowthThatTheJobReadWithoutOne`. `KafkaOperationsModelIT` mixes such commands in a seeded order.
