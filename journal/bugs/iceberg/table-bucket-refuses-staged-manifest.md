# A table bucket refused the sink's staged manifests

**Symptom.** An independent model tester used the REST catalog of SeaweedFS 4.18. The dry run passed, and the sink then retried a 403 indefinitely, with no row committed.

**Cause.** A table bucket accepts only Iceberg's own patterns of file names, and a staged manifest was `staged-UUID.avro`.

**Fix.** It is `UUID-m00.avro`. The leading zero still distinguishes it from the manifest of a snapshot. Other vendors' table buckets were not tried.

**Cost.** None.

**Test.** `StagedFilesTest.describesManyFilesWithLargeMetricsInAFewKilobytes`
