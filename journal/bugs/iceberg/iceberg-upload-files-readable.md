# Rows on their way to S3 were readable by every local user

Found by an independent model tester of the Iceberg sink. Parquet files waited in `java.io.tmpdir` with mode 0644, and stayed there after a SIGKILL.

**Cause.** `S3FileIO` buffers uploads with `File.createTempFile` in `s3.staging-dir`, which defaults to the shared directory.

**Fix.** The default is a directory of mode 0700 for each process. The process locks a file in it. Before its first upload it deletes the same user's directories whose lock is free. The files' own mode is still the umask's, because Iceberg creates them and opens them again by name; for that reason they cannot be unlinked either.

**Cost.** One `stat` for each upload. A killed worker's files stay, private, until the next worker on the machine writes to S3.

**Tests.** `S3WarehouseTest.buffersUploadsInAPrivateDirectory`, `UploadDirectoryTest`.
