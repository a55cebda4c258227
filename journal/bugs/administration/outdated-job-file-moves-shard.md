# `job update` with an outdated file sent a moved shard back

**Found by** an independent model tester of the operator's tools.

**Symptom.** One of two shards had been moved with `sink update`. A later `job update` with the old URL succeeded, and the
present databases got 2,994 of 4,000 rows.

**Cause.** The check compared the targets of all shards as one set, so one unchanged shard let the others change.

**Fix.** It compares shard by shard.

**Cost.** None known.

**Test.** `SinkSuccessionIT.refusesAJobFileThatMovesOneOfTwoShards`.
