# Two unclean leader elections skipped records

**Found by** an independent model tester of the Kafka source.

**Symptom.** The table lacked 50 records of the topic and had 50 that the topic lacked, with no error.

**Cause.** A leader that does not have the position's epoch answers with an earlier epoch and its end. `PartitionCursor` compared only the end.

**Fix.** An earlier epoch in the answer stops the partition. A start offset or an accepted offset is exempt, because it has the current epoch of that time, which may have no record; only the end is compared there.

**Cost.** By reading, not run: a replica that was rebuilt after compaction removed a whole epoch gives the same answer, and a job whose last record was in that epoch needs `accept_loss`.

**Test.** `PartitionCursorTest`.
