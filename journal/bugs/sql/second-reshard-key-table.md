# The runbook's copy of the key table failed at a second change of shards

**Found by** an independent model tester of the operator's tools.

**Symptom.** The copy violated the key table's unique index. When the conflicts were skipped, 27 of 40 deleted keys returned at an older version.

**Cause.** The first change copies every entry to every shard, and only the key's own shard keeps its entry current.

**Fix.** The runbook merges each shard's own entries first, by the vnode in the history. Followed that way, the tester's case ended with no key back.

**Cost.** The runbook depends on the layout of a history.

**Test.** None in CI; the product is unchanged.
