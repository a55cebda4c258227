# A job that got its key by `job update` accepted unencrypted blocks for good

**Found by** an independent model tester of encryption.

**Symptom.** An encrypted block was overwritten in all replicas by an unencrypted one, and the sink committed the forged row.

**Cause.** `has_plaintext_blocks` was a flag for the whole life of the job.

**Fix.** The update stores the first generation of writers that has the key, and the decoder accepts plaintext only from earlier ones. Readers already compare a block's generation with the coordinator's. For an existing job, the raise to level 0.5 stores the next generation.

**Cost.** Needs feature level 0.5. One comparison for each block.

**Test.** `BlockEncryptionTest.refusesABlockThatDoesNotMatchTheKey`, `RecordedInputTest`.
