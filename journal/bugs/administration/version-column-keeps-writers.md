# An added versioned sink did not restart the source

**Found by** a model's review of the code, while it fixed [the race of `sink add`](sink-add-races-checkpoint.md).

**Symptom.** A job has a plain `upsert` sink, and gains one with a `version_column`. The running source still passed compacted records, one of which may have had a key's highest version. After the removal of such a sink, the source still stopped at them.

**Cause.** The coordinator restarts the writers when the sinks' stored requirements change. `HIGHEST_VERSION_PER_KEY` follows from an option and is not stored.

**Fix.** The comparison uses the same list as `RequirementHistory`. It does so only for a command with an identity, so that the entries of earlier releases keep their results.

**Cost.** One rollback at such a change.

**Tests.** `JobChangesTest.fencesTheWritersWhenASinkAddsOnlyAVersionColumn`, which failed before the fix, and `keepsTheWritersAtAVersionColumnInTheEntryOfAnEarlierRelease`.
