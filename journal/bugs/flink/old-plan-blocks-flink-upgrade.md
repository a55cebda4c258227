# A copy with the plan of 0.4.0 cannot move from Flink 1.20 to 2.3

**Found by** an independent model tester of the Flink SQL sink's restores.

**Symptom.** A job copied an `upsert` table to a keyed one with `'plan-version' = '0.4'` on Flink 1.20.3. On 2.3.0, Flink refused its savepoint with the option, and the sink refused it without. No row was wrong.

**Cause,** by reading. From Flink 2.1 that plan has no `ChangelogNormalize`, whose state the savepoint has. Without the option, `GeneratorStart.verifyPlan` assumes that the savepoint lacks it.

**Open.** No fix was tried. The state of this release records the normalizer, so `verifyPlan` could accept it; that of 0.4.0 does not. There is no test, because the tests run one Flink version at a time.
