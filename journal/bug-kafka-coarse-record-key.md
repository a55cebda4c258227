# `upsert` passed compacted records of other keys

**Found by** an independent model tester of the Kafka source.

**Symptom.** In a compacted topic that is keyed by account, an `upsert` by card lacked the removed cards, with no error.

**Cause.** `GapPolicy` assumed that a record key has one schema key.

**Fix.** `RecordKeySample` keeps 1,024 record keys for each reader, and notices one with two schema keys. That fact and the first gap since the submission are saved in the offset, and the partition stops once it has both, in either order.

**Rejected design.** Requiring the record key to equal the schema's key would stop topics that are keyed by `card-7`, a hash or another unique column.

**Cost.** A hash of each record key, not measured, and 16 KiB for each reader of an `upsert` job.

**Still open.** If no two records that the job reads show it, the topic equals one whose removed record had the survivor's key, so no reader can tell them apart.

**Siblings.** A `delete.retention.ms` that the reader saw lowered was forgotten once it was restored; the lower value now stays in the offset until the reader has caught up. A late sink with a `version_column` got rows that were saved past such gaps; `HIGHEST_VERSION_PER_KEY` is now recorded as unproven. Corrections in a chosen `corrections_directory` applied to reused offsets after `accept_loss`; each loss now has a subdirectory.

**Test.** `MissingRecordsTest`, with `gapStopsUpsertIfOnlyRemovedRecordsShowACoarseRecordKey` as the expected failure, and `JobChangesTest.startsNoVersionedSinkInEpochsThatMayLackTheHighestVersion`.
