# A replaced Iceberg sink committed again after a rollback

**Found by** a model's review of the code, as a replaced sink that has no fence until its successor connects.

**Symptom.** A committer froze, another delivered its range, and the sink ended without a fence. The user rolled the table back by that commit. The frozen committer then published the range again.

**Cause.** A sink is replaced only without a backlog, so a commit on its way is a duplicate, which the comparison of the progress refuses. But a rollback restores the expected progress. A finished sink, and one whose job is dropped without a backlog, have no fence either.

**Fix.** The table property that names the last commit outlasts a rollback. A commit fails if that property shows another progress than the expected one, and has changed since the connection read the progress. A running sink reads it again, and an ended one gets no further task. A fence by `sink add --replace` was not built, because it would leave the other two cases.

**Cost.** None without a rollback. A restore of the catalog takes the property back, as it does a fence.

**Test.** `EndedSinkTest.refusesALateDuplicateCommitWithoutAFence`. Its cases without a rollback passed before the fix.
