# A Valkey upsert trusted its job's old versions

**Symptom.** An independent model tester of the Valkey sink deleted the hashes and added the sink again: all 500 rows were dropped. After a period without `version_column`, 500 hashes went back to a lower version.

**Cause.** A state with the log's tag counted as the key's whole history, whatever its hash showed.

**Fix.** The filter reads every key's visible version, and discards a state that disagrees. A sink that takes over a key space without keys deletes its states if one says that a key exists, since then someone else has emptied it. That includes a sink with `--allow-replay`.

**Cost.** One more pipelined `HGET` for each key of a versioned sink. Not measured.

**Test.** `SuccessionTest.comparesWithVersionsThatWereWrittenWithoutTheOption`, `forgetsVersionsAfterSomeoneHasEmptiedTheTarget`
