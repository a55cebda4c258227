# After a restore to before an order barrier, an `increment` sink wrote on

**Found by** an independent model tester of the operator's tools.

**Symptom.** A task whose own vnodes had lost nothing committed the keys' latest status before the rewind, which then applied the older one. All 20 keys ended stale, without an error.

**Cause.** The barrier held `increment` and `version_column` sinks, but the guard against lost earlier rows had its own, shorter list, in the coordinator and in the SQL sink.

**Fix.** One predicate decides both, and the SQL sink reports its sequence sum in every mode but `append`. The leader applies the rule at every feature level; a replicated claim follows it from level 0.5 on.

**Cost.** One more query for each commit of such a sink while a barrier is retained. Not measured.

**Test.** `OrderBarrierTest.restoredSinkWhoseResultDependsOnTheOrderWritesNoLaterRow`, `SqlSinkContract.reportsItsSequenceSumIfTheResultDependsOnTheOrder`.
