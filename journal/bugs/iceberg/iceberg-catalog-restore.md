# A restored Iceberg catalog referred to a deleted metadata file

Found by two independent model testers, of the Iceberg sink and of the operator's tools. After a restore of the catalog from a backup that was over 100 commits old, no client could load the table, although the backup was within the retention.

**Cause.** The sink created tables with `write.metadata.delete-after-commit.enabled`, so each commit deleted the 101st-last metadata file.

**Fix.** New tables lack the property, as is Iceberg's default. The sink removes it from an existing table, unless `write.metadata.previous-versions-max` shows that a user chose a limit. Deriving a limit from the retention was considered and not built: other writers' commits count toward it, and a backup beyond the retention would still leave the table unreadable.

**Cost.** Metadata files stay until orphan removal. Each lists all snapshots, so without maintenance their total size grows with the square of the number of commits. [A later fix](iceberg-metadata-growth.md) ended that.

**Test.** `DurabilityTest.continuesFromCatalogBackupThatIsOlderThanTheMetadataLog`.
