# A missing dead-letter topic was reported as a missing source topic

**Found** by reading the status after an earlier tester's script had timed out. The wait is intended, but its reason ended in "cannot read topic orders ...: the topic or partition does not exist", which named the source's topic.

**Cause.** The writer of the backups read the letter topic's configuration through `TopicAdmin.runQuery`, which attributes every failure to the topic of its options.

**Fix.** It passes the failure on, and `PartitionBackups` names the letter topic. No cost.

**Test.** `DeadLetterTest.passesNoRejectedRecordWhileTheLetterTopicIsMissing`
