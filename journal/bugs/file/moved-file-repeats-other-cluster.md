# A second cluster loaded moved files again

**Found by** an independent model tester of the connectors. A cluster was lost within a load. Its successor got the files at another path, and doubled 47,429 rows.

**Cause.** A table records a job's offsets only at a claim. With empty offsets, only the paths were compared.

**Fix.** The submission and each update store a fingerprint of each file beside its size, and the guard compares it if the offset is empty. A job of 0.4.0 has none until a file changes.

**Cost.** The command reads 8 KiB of each new file, and the options list each path twice.

**Test.** `FileUpdateTest.findsACopyOfAFileWhoseRecordedOffsetIsEmpty`.
