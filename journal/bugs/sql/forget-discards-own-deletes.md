# `deleted_keys: forget` discarded the job's own deletes after an idle job

**Found by** a model that read the code; the test reproduced it.

**Symptom.** A job's sink was removed. A job with `keep` took its key table over, and ended without rows. The first job added its sink again, with `forget`, and its deleted keys returned.

**Cause.** The [stop for a key table that was taken over](key-table-of-replaced-table.md) applied only without `deleted_keys`. But a job file can have `forget` since its submission, for an earlier job's deletes.

**Fix.** With `forget`, the sink stops if its job's key table is gone and a later job's is one that was taken over. `keep` continues with those deletes, and dropping that key table without them.

**Cost.** An operator who does mean to forget them runs one `DROP TABLE`.

**Test.** `PostgresSuccessionContract.asksForAChoiceIfAJobWithoutRowsHasTakenItsKeyTable`, which failed before the fix.
