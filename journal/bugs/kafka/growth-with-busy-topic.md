# `job update` never continued a grown topic beside a busy one

**Found by** an independent model tester of the connectors.

**Symptom.** The command timed out, and 0 of 100 rows of the grown topic were delivered.

**Cause.** A stage was planned only at a backlog of zero rows for the whole job, which a sink that is one commit behind never has.

**Fix.** The command does not wait for the sinks. Each stage already follows an order barrier, at which a sink that needs key order waits by itself.

**Cost.** A slow sink retains several barriers in place of one.

**Test.** `TopicChangesTest.runningReaderPassesNoRecordThatFollowsAGrowth`, which updates a job that has a backlog.
