# Moved keys were not listed when the sinks took over the check

**Found by** an independent model test on real Kafka, PostgreSQL and SQLite.

**Symptom.** After an increase from 4 to 8 partitions and its `job update`, a producer wrote once more with the old count. The old partitions stopped, and the new ones delivered newer records. After `key_order_check: sink`, 100 of 200 keys were stale in a table without `_vnode`, and the sink neither stopped nor listed them. The error had asked for a reload of the moved keys, but no command named them.

**Cause.** Under the source's check, a sink records no positions. So it cannot compare an older record with the row that has overtaken it.

**Fix.** The update scans the unread records, and prints the key of each one that no rule of the saved records places. It applies only at the offsets that it has scanned from. Stopping all partitions at the first misplaced record would not help, because the newer record may be saved first. Recording positions under the source's check would remove that check's only gain. Neither was built.
