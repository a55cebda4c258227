# Staged Iceberg files outlived their partition spec

Found by a model's review of the code. An expiry with `cleanExpiredMetadata` removes a spec that only staged files use, and Iceberg gives its id to the next new spec.

**Cause.** A staged file named its spec by id alone. With the id gone, the commit was rejected for ever. With the id reused, the file was committed with the partition value of another transform, so a query that prunes by partition would miss its rows.

**Fix.** The description holds the spec's fields. The commit compares them with the table's, also after each refresh, and otherwise has the range staged again. With a REST catalog the server does not repeat that comparison, so a removal and a reuse within one commit request are not covered.

**Cost.** None beyond `iceberg-oversized-commit.md`.

**Test.** `StagedFilesTest.stagesRowsAgainAfterExpiryHasRemovedTheirSpec`.
