# `upsert` passed compacted records of other keys

**Found by** an independent model tester of the Kafka source.

**Symptom.** In a compacted topic that is keyed by account, an `upsert` by card lacked the removed cards, with no error.

**Cause.** `GapPolicy` assumed that a record key has one schema key.

**Fix.** `RecordKeySample` keeps 1,024 record keys for each reader, and notices one with two schema keys. That fact and the first gap since the submission are saved in the offset, and the partition stops once it has both, in either order.

**Rejected design.** Requiring the record key to equal the schema's key would stop topics that are keyed by `card-7`, a hash or another unique column.

**Cost.** A hash of each record key, not measured, and 16 KiB for each reader of an `upsert` job.

**Gaps of the first version.** An independent model tester lost 50 of 150 cards when a restart lay between the two records, and 50 of 200 when another actor had seen them. Each offset now keeps 4 of the record keys (64 bytes), and the readers of a worker share the fact. Tests: `gapStopsUpsertIfARestartSeparatesTwoSchemaKeysOfARecordKey`, `gapStopsUpsertIfAnotherReaderHasSeenACoarseRecordKey`.

**Still open.** A reader gets no other worker's offsets, so each worker must see it in its own partitions. If no two records that the job reads show it, the topic equals one whose removed record had the survivor's key, so no reader can tell them apart.

**Siblings.** A `delete.retention.ms` that the reader saw lowered was forgotten once it was restored; the lower value now stays in the offset until the reader has caught up. A late sink with a `version_column` got rows that were saved past such gaps; `HIGHEST_VERSION_PER_KEY` is now recorded as unproven. Corrections in a chosen `corrections_directory` applied to reused offsets after `accept_loss`; each loss now has a subdirectory.

**Test.** `MissingRecordsTest`, with `gapStopsUpsertIfOnlyRemovedRecordsShowACoarseRecordKey` as the expected failure, and `JobChangesTest.startsNoVersionedSinkInEpochsThatMayLackTheHighestVersion`.
