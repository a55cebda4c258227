# A restore that added a normalizer dropped the deletes of earlier rows

**Found by** an independent model tester of the Flink SQL sink's restores.

**Symptom.** A job was restored with `table.exec.source.cdc-events-duplicate`, or without its source table's key. Flink accepted the savepoint, and the deletes of all earlier rows never reached the log.

**Cause.** The new plan has a `ChangelogNormalize` or a `SinkMaterializer`. It starts with empty state, and drops the retraction of each row that it has not seen. The sink checked the plan only when its own state was new.

**Fix.** The sink's state records which of the two the plan has. A restore that adds one is refused if the query has one source and no other state, and the log has rows.

**Open.** With several sources, the operator may belong to an added source, which is correct, and the sink does not record the sources of its plan. That record was not built. A savepoint of 0.4.0 has no record at all. Nor has one of an insert-only query or a keyless table, as an independent model tester of this fix showed; the latter may already have the normalizer. No code was tried for these.

The removal of `sink.ignore-earlier-rows` after a restore that has added the operator is accepted too.

**Cost.** Two flags in the state. A log with only empty checkpoints counts as having rows, so such a restore needs `sink.ignore-earlier-rows`.

**Tests.** `SqlSecondRunIT.refusesARestoreThatAddsANormalizer`; before the fix, its restore kept both deleted rows. `refusesARestoreThatAddsANormalizerToAUnion` and `refusesARestoreThatAddsANormalizerAfterOnlyInserts` are expected failures.
