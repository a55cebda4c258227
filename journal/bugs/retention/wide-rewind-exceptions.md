# The simulator's exceptions for rewinds were too wide

**Found by** a model's audit of the changed tests.

**Symptom.** One vnode on a new standby excused every stop of its sink, the exceptions rested on the product's own flags alone, and an overtaken rewind could succeed without an effect. A failover that cancels a pending `--trust-target` had escaped 600 seeds.

**Cause.** Each exception was written for one failing seed, and no scenario aimed a failover at a pending rewind.

**Fix.** `SinksStopOnlyForALoss` excuses only the tasks of the affected vnodes, and only if it has itself seen a claim use up the flag, or the rewind had none. An overtaken rewind must be refused. The scenario `rewinds` promotes a standby just after a rewind.

**Cost.** 30 more seeds.

**Test.** The planted faults `cancel-rewind-at-failover`, `cancel-trust-at-failover`, `drop-gap-of-second-rewind` and `accept-overtaken-rewind`.
