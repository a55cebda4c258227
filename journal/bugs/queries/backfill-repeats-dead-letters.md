# The documented backfill repeated dead letters

**Found by** an independent model tester of the connectors. After the procedure, 20 rejected records had 30 letters. The table was exact.

**Cause.** The procedure copied the job file with its `dead_letter_topic`. Letters belong to a job, so the second job published its own for the records that both had read.

**Fix.** The procedure gives the copy another topic, and no `consumer_group`, whose offsets it would have moved back. The product is unchanged: two jobs may share a topic of letters on purpose, and each letter is then right for its job.

**Cost.** None.

**Test.** None in CI. The tester's control, which follows the corrected procedure, gave 20 letters.
