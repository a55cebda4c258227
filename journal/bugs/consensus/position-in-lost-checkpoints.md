# A consumer's position in lost checkpoints skipped saved rows

**Found by** an independent model tester of the consumers.

**Symptom.** The position was refused only until the log had reused its epoch. `ConsumerJob` then ended with 45,498 of 60,000 rows.

**Cause.** A position named only the consumer and epochs.

**Fix.** The log records its end at each accepted loss, and later positions carry the id of the new history. One of an earlier history is refused beyond that end. The Flink source also compares the sequences that it stores within an epoch.

**Cost.** Needs feature level 0.5 and the new client library. A client of 0.4.0 refuses the new positions, and its own lack the id.

**Test.** `PositionHistoryTest`. The comparison in the Flink source has no test.
