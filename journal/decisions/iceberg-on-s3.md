# Iceberg on S3

**Problem.** The manual told users to add S3's JAR files themselves, and that ended in a
`ClassNotFoundException` for `failsafe`, a dependency of `iceberg-aws`.

**JAR files.** `iceberg-aws-bundle` adds 69 MB to `lib/sinks/iceberg`, which is opened only when a job
uses the sink. Single SDK modules would be smaller, and were not tried. The guess that the bundle
relocates all its libraries was wrong: it has copies of HttpClient 5, at our version, and of
Caffeine. The sink's class loader sorts by name, so the separate JAR files take precedence.

**Choice of the file IO.** The scheme of `warehouse` cannot decide it: a REST catalog takes a name
there, and an existing table can be anywhere. Iceberg's `ResolvingFileIO` writes local files through
Hadoop, without fsync. `WarehouseFileIo` selects by each file's location.

**Abort.** A lane wrote its files on its own thread, which `abort` cannot interrupt. For S3 those
calls now run on the connection's virtual thread, and so does the deletion of discarded files. Local
files stay on the lane's thread. The cost of the handoff was not measured.

**Checked by hand**, on a cluster of the packaged JAR files with SeaweedFS 4.18. 50,000 rows in 64
buckets from two lanes gave 128 files. A second job lost SeaweedFS to SIGKILL for over 15 s, and
finished. PyIceberg read each of the 50,000 rows once from both tables. AWS itself, and credentials
vended by a REST catalog, were not tested.
