# A query that moved the version column revived deleted keys

**Found by** two independent model testers, of queries and of the stores. After `sink add --replace` with a column before the version, all 500 deleted keys returned at a lower version.

**Cause.** A history names its version column by the index in the sink's output, and one with another index counted as empty. The reverse was wrong too: another column at the same index was compared with the old versions.

**Fix.** At the first foreign index, `VersionColumns` reads the job's earlier sinks from the catalog, and accepts the index if their version column had the same name or the same log column. That also covers replacements that 0.4.0 has made. A sink that takes over a key table with another version column drops it.

**Rejected or failed.** Ignoring the index would revive the histories of an earlier, different version column. Rewriting all histories at the takeover makes the claim as slow as the table is large. Neither was built.

**Cost.** One call to the coordinator for each connection that meets a predecessor's history. Not measured.

**Test.** `SqlQueryContract.keepsDeletedVersionsIfAQueryMovesTheVersionColumn`, `ignoresTheVersionsOfAnotherColumn`
