# `start: TIME` saved earlier records

**Found by** an independent model tester of the Kafka source. Behind an open transaction, 1,001 records from before the time became rows. A future time acted as `latest`.

**Cause.** The lookup used `READ_COMMITTED`, which finds nothing beyond the last stable offset, and fell back to that offset.

**Fix.** `TopicAdmin.fetchStartOffsets` looks up uncommitted records too, and falls back to the high watermark. A future time without a record is refused, because its offset does not exist yet.

**Cost.** Not measured.

**Test.** `KafkaSourceTest.startsAtATimestampBehindAnOpenTransaction` and `refusesAStartTimeInTheFuture`.
