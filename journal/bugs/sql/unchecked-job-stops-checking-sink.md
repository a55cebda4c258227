# A job without a check in its sink stopped another job on the same table

**Found by** review, and reproduced with two Kafka jobs on PostgreSQL and SQLite.

**Symptom.** A second job, whose source checked key order, wrote keys of a running job. That job's sink then stopped as at a key in two splits.

**Cause.** The sink took the second job's `_vnode` and `_epoch` for its own. It excluded only the keys in other jobs' position tables, and the second job had none.

**Fix.** Such a sink now records its keys, without positions, while another running job compares its rows with those columns. Ignoring the columns once a second job exists was rejected: they are the only positions of the first job's earlier rows, so a real move would pass. The cost for the second job was not measured.
