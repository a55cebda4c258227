# An Iceberg commit of many files hung without an error

Found by two independent model testers, of the Iceberg sink and of other systems' bug reports. With 7,781 files in a range, nothing was committed, and the status showed `running`.

**Cause.** Each lane described its files, with their column metrics, as JSON. The coordinator put all descriptions into one reply, which exceeded the 64 MiB limit of a message. The lane discarded that error and polled again.

**Fix.** A lane writes a manifest, and its description only refers to that. The committer reads the manifests, writes the snapshot's own, and deletes the lanes' afterwards. Appending the lanes' manifests unchanged was rejected: the snapshot's summary would lack the file sizes, and each commit would add a manifest for every lane. For plug-in sinks, a task or report that cannot be sent now shows the lane as stopped, with the cause.

**Cost.** One more file is written, synced, read and deleted for each lane and commit; not measured. The description has format 2. It is never stored, and a worker that gets format 1 has the range staged again.

**Test.** `StagedFilesTest.describesManyFilesWithLargeMetricsInAFewKilobytes`, `CoordinatedFailureTest.showsAnOversizedMessageUntilOneGetsThrough`.
