# The takeover of Iceberg's metadata deletion overwrote the user's retention

**Found by** a model's review of the code.

**Symptom.** In a REST catalog, a user set `epochlog.metadata-retention-ms` on a table of an earlier release while the sink's first request was on its way. The value became 0, and the sink deleted metadata files within that retention.

**Cause.** That request replaced `write.metadata.delete-after-commit.enabled` by the user's property, and a REST catalog applies properties unconditionally.

**Fix.** The request sets `epochlog.metadata-deletion`, and leaves the user's property alone.

**Not fixable.** The request must change Iceberg's property to end Iceberg's deletion, and no requirement of a REST request compares a property. So it also removes a `false` that a user sets meanwhile. The sink never writes `gc.enabled`, which has the same effect on it. A takeover that deletes nothing would bring back the [quadratic growth](iceberg-metadata-growth.md).

**Not a bug: a successor's claim.** A former sink's request can apply between the claim and the successor's first snapshot. The result equals that of an arrival just before the claim: the rows precede the successor's, and shared progress is compared at each commit.

**Cost.** One more property to remove for a user who wants all files of such a table kept.

**Tests.** `MetadataCleanerTest.appliesTheRetentionThatAUserSetsDuringTheTakeoverInARestCatalog`, and the expected failure `keepsAllFilesIfAUserDisablesTheDeletionDuringTheTakeover`.

## The takeover is removed

The race was not fixable only because the takeover was taken as given. Without it, a table with `write.metadata.delete-after-commit.enabled = true` keeps Iceberg's own bound of 100 files, so metadata stays bounded. Its cost is that a catalog backup older than 100 commits refers to a deleted file, until the user changes the two properties. That is a stop with a remedy, not a wrong result. Tables that release 0.3.0 has marked go on as before. `keepsAllFilesIfAUserDisablesTheDeletionDuringACommit` failed with the takeover.

## A registered copy stays undetectable

Registering a copy writes one row in another catalog, and no file; `keepsTheFileOfARegisteredCopyForTheDeclaredRetention` asserts the latter. A paused sink of another cluster writes nothing either. So the sink observes the same with and without them, and could protect them only by deleting nothing, which brings back the quadratic growth. Listing the tables of its own catalog would cover one case of several, and race with the registration. This is now an assumption in the guarantees.
