# A backfill hid a key's move from the sink that keeps `last`

**Found by** a system test, and reproduced on PostgreSQL and SQLite in `SqlGroupingContract`.

**Symptom.** A backfill wrote a group, and the group's next record came from another partition. The sink did not stop, so `last` could be stale.

**Cause.** The target's `_vnode` and `_epoch` were the only record of the key's position. The backfill replaced them, and listed the key so that the first sink ignored those columns.

**Fix.** A grouped sink that joins such a table keeps the columns of an existing row, and inserts a new row with epoch 0. If it checks key order itself, it records every key in its own position table, with a marker that tells the first sink to trust the columns.

**Rejected.** Null positions fail in `NOT NULL` columns, and a later split into shards needs `_vnode`. Copying the old position before each write misses a row that the first sink inserts in between.

## Subnormal sums

A sum of 5e-324 was stored as 4.9e-324, because Java prints at least two digits. That is not the documented shortest form. `ShortestDecimals` now converts every summed float. Other values in `numeric` columns keep Java's form, because stored keys have it.
